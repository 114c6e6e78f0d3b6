# 440. A saved erasure was answered with an error

**Found by** a tester (a model), on real processes.

**How it showed.** After a pause of the moderator's peer the chat was erased, and `erase` threw "that is no longer there".

**Cause.** The client sent its request again, and the peer drew a new nonce for each copy.

**Fix.** `intervene` takes a nonce, as `post` does, and both libraries give one.

**Cost.** None.

**Test.** `moderation::an_erasure_that_is_sent_again_…`, and its like in `web/test/client.test.ts`.

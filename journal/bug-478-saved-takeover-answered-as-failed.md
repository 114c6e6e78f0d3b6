# 478. A saved `unban`, `dismiss` or `take_over` was answered with an error

**Found by** a tester (a model), on real processes.

**How it showed.** After a pause of the peer each took effect, and the library threw.

**Cause.** The library sent the request again on a new connection, and the peer carried it out twice.

**Fix.** `moderate` takes a nonce, and both libraries give one. The peer gives each copy the first answer.

**Cost.** The peer keeps its last 256 such answers.

**Test.** `moderation::a_change_that_is_sent_again_…`, and its like in `web/test/client.test.ts`.

**What is left.** Answers are kept in memory, so a repeat across a restart can still get the error. `invite` and `order` have no nonce.

# 489. `withdraw` of a long invite failed against a running peer of the last release

**Found by** a tester (a model), on real processes. It came with the fix of 355.

**How it showed.** It hung for 13 s, and said that the peer did not answer. The invite went on admitting.

**Cause.** That peer cannot read `withdraw_long`, and its error has no tag, as in [457](bug-457-new-commands-on-an-old-peer.md).

**Fix.** The client gives that error to its asker. The command then looks the invite up by its code, which only a cell's record has, and sends `withdraw`. So it never calls an unrecorded invite withdrawn.

**Cost.** Through such a peer an unrecorded invite cannot be withdrawn, as with that release's own command.

**Test.** `older_peer::a_long_invite_is_withdrawn_through_a_peer_that_does_not_know_that_request`.

# 456. A player whose crossing waited for a frozen destination could not post

**Found by** a tester (a model), on real processes. It came with the fix of 319.

**How it showed.** Each letter to a running mailbox erred after 12 s.

**Cause.** Only the destination was asked whether the login holds, and its hosts had no session to show.

**Fix.** While the destination is known to be frozen, the source's hosts are asked too. One that has its majority and still has the traveller names the login. Question and answer are new kinds of message, sent in this state only.

**Not taken.** A destination's "frozen, and no session" would also clear an old machine whose avatar has landed and gone on under a new login.

**Test.** `post::a_player_whose_crossing_waits_for_a_frozen_destination_can_post`.

**What is left.** By reading, the post still errs if the source is frozen too, if all its hosts run the last release, or if the peer has restarted and does not know the source.

**Taken back** by [1200](bug-1200-fenced-login-posts.md): the destination may be running behind a partition, and taking a new login.

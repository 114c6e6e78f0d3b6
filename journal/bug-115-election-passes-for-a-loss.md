# Bug 115: an election passed for an accepted loss, and a mailbox went backward

**Found by** a tester of the clients, on real processes. It came with the fix of [bug 58](bug-58-peek-backward.md).

**How it showed.** After all had crashed, `peek` showed a mailbox without a letter that it had shown before.

**Cause.** A coordinator that was still behind after five answers was taken to have been set back. One that has just been elected is behind for a round trip.

**Fix.** The guess is gone. What has been shown carries its era, and only a later era, which only `--accept-loss` begins, frees a peer from it.

**Test.** `views::an_election_after_a_crash_does_not_take_a_mailbox_back`.

**Cost.** A byte for each cell in the record. After a rollback that nobody noticed, `peek` gives errors until the cell has caught up or has welcomed the player.

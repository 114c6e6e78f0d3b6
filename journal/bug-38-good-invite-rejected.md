# 38. A good invite was rejected, and its guest could not play until it restarted

**Found by** the review at `ac880b5`.

**Seen.** Swarm seed 20271200, and 24 guests whose applications came together.

**Cause.** `propose` tied every question to the next entry, even if that had no room for the commands that were submitted for it. The verdict
was then read from a state without the permit. And a player who had been put out for a rejection stayed out.

**Fix.** A question waits for the entry that takes the last command queued before it. That holds for applications, and for requests to record,
withdraw or list invites, which had the same fault. Audits, snapshots and knocks submit nothing, so any later entry will do for them. A player
comes back in when its peer is admitted.

**Tests.** `invitations::guests_whose_permits_fill_more_than_an_entry_are_not_rejected` and `a_guest_whose_rejection_does_not_last_plays_on`.

**Cost.** None.

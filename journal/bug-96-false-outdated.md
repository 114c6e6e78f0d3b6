# Bug 96: a current disk was marked as old, and its cells waited for their owner

**Found by** the swarm, seed 1000100296.

**How it showed.** Both voters of several unsettled pairs rebooted. In one cell they had logged the promotion of a third, and the first to finish its poll went on with that one. The other's poll then heard
of entries that it lacked, and marked the whole disk as outdated. Its other cells waited for `--accept-loss`.

**The cause.** After a reboot any later entry counted as proof, even where a roster in the log could commit without this member.

**The fix.** It is proof against the disk only if every roster in the log depends on the member. Otherwise only that one replica is doubted, and the two others confirm it.

**The test.** `restarts::a_later_entry_does_not_show_a_disk_to_be_old_if_a_logged_third_voter_could_have_committed_it`, in the group.

**The cost.** Such a cell no longer warns the other cells of a disk that is truly old.

# Bug 186: a voter that had only crashed waited as if it had rebooted

**Found by** the swarm, seed 1000800134: one small world in some 5,000.

**How it showed.** One of three voters crashed just as they became two. The other two undid that change, and one of them then lost its disk. The first came back with its mark, and the bare majority waited. `status` gave no cause.

**The cause.** One of a pair polls even with a mark, since it may be the original of a moved folder ([99](bug-99-original-that-did-not-vote-alone.md)). If somebody knows of a later entry its mark counts for nothing, and
it needs both other voters to confirm it.

**The fix.** Where the others could have committed that entry by themselves, the member keeps its mark and *catches up* (`group/src/restart.rs`). It takes no part, and fetches the best log as an unconfirmed member does. But it begins
no new life, so whoever has met a copy of it still supersedes it. Once it has the best log of a majority that includes itself, and a whole poll has found nothing beyond that, it goes on. If the poll does find more,
or anything casts doubt on the disk, the mark is lost as before. A crash meanwhile changes nothing, and a reboot loses the mark.

It is then as safe as any of three voters that comes back with its mark, and those do not poll at all.

**The model.** `restart::marked` lets the original take any better log at any moment, with no answers and no poll, while its copy runs. It holds in four scenes, and fails if the original takes a worse log or a new life.

**The tests,** in the group's `votes::`: `so_it_does_if_its_poll_shows_what_it_has_missed` and `so_it_does_if_it_crashes_again_while_it_catches_up_but_not_if_it_reboots`.
`it_waits_if_the_poll_shows_more_than_the_other_voter_has` and `it_waits_if_a_copy_of_its_disk_has_run` show what must not change.

**The cost.** One more poll, of up to six seconds, and a new version of the disk.

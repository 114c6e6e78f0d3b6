# 243. A false cell stays after the liar has gone

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A former member gave two of three friends, each alone, one false log in which those two voted. They elected a coordinator, removed her and took the third in.
The island was gone, also after a restart, with no alarm, and no cell took `vouch --accept-loss`.

**Cause.** The limit of bug 223. A copy is taken up only when the seat above it is lost. To its hosts, a false group that works looks like one that a true newcomer has handed on.

**Fix.** One host cannot tell the two apart, but the old voters together can (`host/orphans/refutations.rs`). No roster changes without a majority of its voters. If their logs all stood at that
roster when they first heard of a later one, there was none. They ask each other, and raise the new alarm `forged`. On its owner's `vouch --accept-loss` each peer then sets the false log aside and
takes the true one up. That hears nothing of the false history, and goes on in a later era than it.

**Two designs that were dropped.**

- *Going back without the owner's word* was built, and passed the story. But two old disks refute a true newcomer in just the same way, and a harmless lie then stopped a cell and cost what had been saved since.
- *Referrals* (bug 155) were built into that, as the true newcomer's answer. With five friends the misled members signed referrals in the false group, which undid the refutation. By reading, they cannot tell
  a liar from a newcomer in a small world at all: everybody who is admitted is offered every seat, and the offer brings a referral under the latest roster.

**Tests.** `forgeries::a_false_cell_that_elects_a_coordinator_gives_way_once_the_liar_has_gone` (gone since `4d398a33`) and `refutations::`. For honest worlds, `refutations::a_newcomer_is_followed_though_every_voter_has_been_rolled_back` (gone since `ef464858`).

**Cost.** Two messages, an alarm, and a field and a variant on disk. For a week after it has followed a stranger, a member asks its old fellows who are online every ten seconds. What was saved in the false cell is given up.
A player who has been in it may stop with `forked`, until its peer restarts.

**Open.** The proof needs one voter more than a majority, or all, and at least two. Each must have known the same roster and no change after it, and its disk must not have been in doubt.
So it fails if a friend never comes, for a lone voter, and if the liar passes a false state through a friend who is behind, under the true roster. The true log then stays on disk, beneath the false one.
With fewer, one old disk could have its owner give up a true newcomer's history. `refutations::so_it_does_if_the_third_voter_never_comes` (gone since `ef464858`) is expected to fail.

A tester found one more way, with an altered peer among real ones: a false root disowns the cell first, as in bug 241. A disowned log bears no witness, so there is no alarm, and `vouch --accept-loss` confirms the false log.
By reading, it must not: the voters of a cell that an accepted loss has truly disowned would say just the same of its second birth.

**Since then.** Certificates have mended it: `forgeries::so_they_do_if_the_third_voter_never_comes` and `cells_that_a_false_root_has_disowned_…` pass.

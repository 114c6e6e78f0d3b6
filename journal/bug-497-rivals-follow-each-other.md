# 497. Two rivals followed each other, and both successors stopped

**Found by** a tester (a model), on real processes.

**How it showed.** Each founder was told to follow the other, and both did. Each was then alone, without a cell, in the other's world. `status` advised Ada to follow herself.
A `follow` just after the rival had arrived said that its founder had been expelled.

**Cause.** The advice was symmetric, and a follower brings no cell. Any notice that had gone during the goodbye was put down to an expulsion.

**Fix.** Successors have a rank that both sides read from the signed news: the later generation, then the earlier date, then the id. Between rivals, players follow only upwards, so no order of `follow`s empties the top one.
A successor is also refused once all its known players have told of a higher one. A founder who would follow herself is refused, and given the command that goes on from `ancestors/ID`. A notice that has gone is told from an expulsion.

The new tests found two more faults. `follow` chose by the disk, which can be ten seconds behind `status`, and now asks a running peer too. A command that was refused after it had borrowed the folder ended before the peer was back, so the next command hosted in that peer's place. `follow` and `refound` now wait for the peer.

**Not taken.** Asking whether anybody is still there does not stop two who follow at once.

**Cost.** The first founder can no longer follow the second, and needs an invite. That takes away the scene of the tester's control, in which only she follows: it passes, but each plays on in their own world. The status has a new field, `obstacle`.

**Invites.** An invite overruled the rank. Now `join` refuses a rival that is known to give way, if the folder's own world needs its votes. `rivals_who_join_by_each_others_invites_can_still_play` failed before.
The cost: friends who all prefer the later rival must refound it, which raises its rank.

**What is left.** An invite carries no date. Two founders who have not heard each other's news, and swap invites, still empty both worlds: `rivals_who_swap_invites_without_the_news_can_still_play` is expected to fail.
Refusing every such invite would also stop the founder who alone moves, so that was not done.

**Tests.** `rivals::` in `crates/node/tests/processes`, and the card's in `web/test/cards.test.ts`.

## The rest

A successor's secret now begins with four fixed bytes and the date of its founding, so an invite shows the rank. `join` refuses the way down without any news, and the expected failure is an ordinary test.
A new field of `World` would have changed the encoding of invites. The secret keeps 192 random bits. If an earlier release founded either rival and there is no news, `join` refuses both ways for a peer whose votes are needed, until the peers have met.

The same rank now orders the successors that `status`, `follow` and the launcher offer (572). They had been in the order of their founders' depth in the tree of invites. `of_two_successors_the_one_that_goes_on_is_offered_first` shows it.

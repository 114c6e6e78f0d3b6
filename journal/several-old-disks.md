# Several disks that go back without a trace

## The problem

The [restart rule](restarts.md) allows for one such disk. K6 is two of five: A, B and E save an action while C and D are away, A's and B's whole disks go back, and A to D go on without E.
A [second reader](unavoidable.md#the-later-arguments-read-by-another) noted that waiting for E would end it.

A member cannot tell a disk that went back from one that rebooted. So call a voter *unproven* if it has rebooted and is not yet confirmed, or has not answered.
A fork is possible just when the unproven voters are a majority: they may be the very ones who saved something.

## Three rules

`models::restart::traceless` checks them for three to nine voters of one configuration, with every mix of old, rebooted and absent.

| a rebooted member waits for | a minority of old disks, all voters online | the same, with one away | a majority and one more resume |
| --- | --- | --- | --- |
| The first answers of a majority of the others, as before | **Fork** | Fork | Yes |
| **Those, and while the unproven are a majority, every voter in reach.** Chosen | Safe | Fork | Yes |
| The same, and the absent too | Safe | Safe | **No** |

## 1000: the voter did not have to be away

The row and GUARANTEES.md said that whoever knows better is hidden. But a member went on at the first majority of answers, and a busy peer asked no more than those.
In a story in which E's answers only took 1.5 s longer, A to D elected a coordinator and committed a second history.

Each answer now says whether its sender is proven. While the unproven are a majority, a member asks all voters that are not down, and waits for them. It does so for two seconds at most, since a peer that is up may have given up its replica.
A voter that is slower than that counts as away.

- **Cost.** Nothing where the proven answers are at least half of the group, as when one peer reboots, nor under five voters, who must all answer anyway. When all have rebooted, the first members to be confirmed ask eight others and not five,
  and wait up to two seconds for one that is absent and not yet known to be down.
- **Test.** `last_calls::a_minority_of_old_disks_waits_for_a_voter_who_knows_better_and_is_only_slower_than_the_rest`, with two of five and four of nine. It forks without the fix.

## Why the absent voter is not waited for

The third rule is the least that ends K6. In each state in which it waits there is a past with a saved action that only the absent have, so any design without the fork waits there too.
One such state is that of the commonest restart: all have rebooted, and one has not come back.

The project's rule for restarts is that *a rebooted bare majority waits for one more voter, or for `vouch`*. Take a bare majority of five that has rebooted, A, B and C, and let one more come, D, even with its mark.
That rule has them resume. Yet A, B and E may have saved an action, and nothing at A to D would differ. **So no design keeps that rule and ends K6.** The rule puts a saved action first against one old disk, and promise 4 first against two.
The rule for thaws says the same: they are on by default, and need six promises of nine, from voters that have mostly rebooted. Against a minority of old disks they would need all nine.

What the other choice would cost, by calculation, after a power cut from which each voter independently stays away:

| nine voters wait for | old disks that are survived | cells that stay frozen, if 1% stay away | 5% | 10% |
| --- | --- | --- | --- | --- |
| Six, as now | 1 | 0.0001% | 0.06% | 0.8% |
| Seven | 2 | 0.008% | 0.8% | 5% |
| Eight | 3 | 0.3% | 7% | 23% |
| All nine | 4 | 9% | 37% | 61% |

Each of those cells would need the word of five owners, who are strangers in a large world. Owners who are asked after every power cut will give it unread, and a false word forks a cell with *one* old disk.
Waiting for seven would pass the test of two, and leave the same row for three.

`restarts::nor_two_of_five_while_the_third_who_has_saved_something_is_away` is still expected to fail. If the rule for restarts is ever changed, the third rule is the chosen one without its two limits: `in_reach` and `PATIENCE`, in `group/src/restart/last_call.rs`.
A second reader (a model) has [checked the argument](unavoidable.md), and calls it a trade.

## The wait began too early

That reader also found a hole in the mend. A peer with many cells first asks only a majority, and the rest at the cell's next turn for upkeep. The two seconds began with the first answers, so a late turn asked the last voter and went on in the same call.
A story of five members showed the fork.

| eight friends on 1 Mbit/s all reboot, with 1,000 cells | until every cell is confirmed, where the story allows 25 s |
| --- | --- |
| The wait begins at the later turn (`7edb220a`) | over 25 s |
| The rest are asked as soon as the majority has answered | 16.6 s |
| **All are asked in the first round** | 16.0 s |

After a power cut everybody has to be asked anyway, so the short first round saved nothing there. It is deleted, and so is that story, whose scene can no longer arise. A peer that reboots alone now asks eight voters for each cell, where it asked five.

## 1072: a voter whom the old disks did not know

A second reader (a model) of that deletion asked who else could be left unasked. The last call waited only for those of the last round of asking. An old disk asks the voters that it knows, takes a later log that has others, and weighs its answers at once.
So a voter that had got its vote since was not waited for. In `last_calls::so_it_does_if_that_voter_is_newer_than_the_old_disks` E is online and 1.5 s slower, and A to D commit a second history. The model has one configuration, and cannot show that.

**Fix.** While the unproven are a majority, a silent voter that the last round did not know of brings on another round, and the two seconds begin after that. It only adds a wait, of one turn and the last call, and only where the voters have changed or no round has been made.

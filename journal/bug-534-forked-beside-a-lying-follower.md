# 534. Honest peers raise `forked` beside a lying follower

**Found by** the swarm's seed 700000009, at `f73a47dc`. Later changes took that scene away.

**How it showed,** in cell 5, just after half of the peers had left:

| seconds | |
| --- | --- |
| 17.698 | An honest recruit, p15, applies a configuration of four voters. |
| 17.773 | The coordinator applies one of five. |
| 17.805 | The liar poses as the coordinator. |
| 17.858 | p15 applies the configuration of five. |
| 18.045 | The coordinator raises `forked`, and steps down. Six more peers raise it too. They all name p15, and not the liar. |

**Likely cause.** `Group::is_wary` goes by the configuration that the member has applied. So one that lags has no guards, though its group has five voters, and commits the liar's entries.
The alarm is then true. That is the last case of [K55](bug-k55-small-groups.md). The trace does not show p15's log: the cause is read from those times.
In a story the laggard commits the false entries if the lie names the configuration of four. It did not when the lie named that of five, of which it had heard nothing. The seed's liar had applied that of five, so the story is not quite its scene.

**Is anything lost?** In the story the other three keep what was saved, and go on. In the seed's trace, up to 30 s, no version of that cell is confirmed for two actions.
But one liar has spoilt an honest replica, so the group survives one fault less. Several laggards at once were not tried, and a loss is not ruled out there.

**A wrong guess.** A follower that sends another entry for a saved place, in the coordinator's own epoch, also makes every honest voter report a fork, and replaces nothing. That alarm names the liar, and is one of [K65](bug-k65-hearsay.md).

**Fix.** Guards that begin once a fifth voter is logged would only narrow the gap, since a laggard may lack that entry too. So they [begin at four](bug-k55-small-groups.md). A laggard that still counts three voters is as exposed as a group of three.

**Tests.** `liars::one_of_five_who_has_not_won_is_not_followed_by_a_laggard` failed before.

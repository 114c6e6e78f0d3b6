# 621. Another's upload passes for a sag

**Found by** `crowds::a_crowd_soon_leaves_a_coordinator_whose_household_begins_to_upload`, at its second seed. It is mended: see the end.

**Cause.** A bandwidth probe counts as lost if the partner that got its padding is silent. Here the six others answered. A second later the estimate was cut blindly, from 17.7 to 2.4 Mbit/s.
A cut by half is taken for a sag, which may have struck the other voters too, so the coordinator keeps the crowd for two more seconds.

| tried, and taken out again | the crowd's story, whose limit is 2 s |
| --- | --- |
| Nothing | Over 3 s at the second seed. |
| No cut for a first lost probe, if five others answered | That seed hands over 1.2 s after the upload begins. The slowest of the four is done after 2.12 s. |
| Also end such a probe 200 ms after their answers (`f9ec1db7` has both) | Still 2.12 s, so most likely another seed with another cause. And `estimate::a_sag_is_found_and_told_to_partners_within_five_seconds` fails. |

Which of the two steps breaks the last was not tried. The next thing to look at is how long the order to take over needs through a full router.

## 622. A late sail in a rush

`rushes::a_rush_on_hosts_whose_lines_have_sagged_unseen_…` has one sail of 2.03 s at its third seed, where the limit is 2. It is open too.
The relief is elected 1.3 s after that sail, and lets its neighbours in the queue in within 0.4 s. It holds a message from this sailor's cell for want of a proof ("a claim needs proof"), and the sail is saved 0.43 s after that.
So a relief probably lacks what its predecessor had checked. Nothing was tried.

While these two are expected to fail, their later seeds do not run.

**Since then** 622 has been mended, and the first row's step is in. The story of 621 passed with it, and failed again once a crowd's batches waited for the voters' words: 2.8 s, and one election. It is still open. See [one-controller.md](one-controller.md).

## What is left of 621

Traced at `c415c0a3`, in seconds from the start of the upload:

| seed | the order to take over | the successor is elected |
| --- | --- | --- |
| 1 | 0.79 | 1.75 |
| 2 | 0.70 | 1.68 |
| 3 | 0.68 | 1.27 |
| 4 | 2.07 | not by 3 |

- **A new coordinator does not flee.** At the fourth seed it saw the queue after 0.65 s, but had been elected only five seconds before. It gave the order 7.001 s after its election, when `SERVED` had passed.
  That rule keeps a crowd's own queue from following it from voter to voter, so shortening it needs another way to tell the two apart.
- **The order is slow to take effect** behind the full router: 0.6 to 1 s, where one on a clear line took 0.12 s. That leaves little of the two seconds, and with other timing it has ended in an election.

Nothing was tried for either. A few commits later the story passed, in 1.25 to 1.87 s, by a mere shift of timing. It stays an ordinary test, and can flip again.
`crowds::so_it_does_if_that_coordinator_has_only_just_taken_over` brings about the first cause on purpose, and is expected to fail.

**The first cause is [mended](who-coordinates.md#621),** and that story passes. The order still takes up to a second behind the full router.

# K13. A slow clock showed an old view as current

**Found by** a review (a model), from the manual's own limits.

**Cause.** The stale mark went by the player's clock alone.

**Fix.** The player compares the cell's ticks with its clock. Where they are over a tenth faster, it takes its own clock for slow: the deadlines shrink by that factor, up to two, and only session replies prove a commit.

**Cost.** Where two clocks differ so, a session request every three seconds of the faster.

**Left.** A clock that slows just as the cell falls silent is [beyond any design](unavoidable.md). Two cases are not. Below half speed the mark is still late, since a fast coordinator would otherwise leave no time for a round trip.
And a fast coordinator whose events fall behind at just the rate that hides it is not noticed. Regular session requests would catch that, at an entry each.

**Test.** `slow_clocks::a_player_whose_clock_has_been_slow_…`, which failed before.

**Expected to fail:** `slow_clocks::so_does_one_whose_clock_has_long_run_at_under_half_speed`, `slow_clocks::so_does_one_whose_events_fall_behind_as_fast_as_its_coordinators_clock_gains`.
The first has a clock at 0.3 for half a minute. In the second the coordinator's is a quarter fast, and a view that is 7.9 s old has no mark. With a true clock and the same delays the mark is on time.

## The two open cases

| case | fix | cost |
| --- | --- | --- |
| A clock at under half speed | The deadlines shrink further, as long as the last session reply would fit in them twice. A slow clock makes round trips short too, so for it that always holds. | Near a coordinator whose clock is five times fast, a session request every 0.6 s, where it was 1.5. |
| Events that fall behind as a fast clock gains | The link compares the two clocks by the stamps that each datagram already has, and ticks count for nothing while the coordinator's gains. A round trip of over 400 ms also ages them. | 24 bytes for each link, and no packet. |

**A wrong guess.** We first went by the round trip alone. The story holds messages back above the link, as a queue at the sender would, and failed as before. It now has both kinds of delay.

**Not built.** A session request every three seconds would need neither, at an entry each.

**Left.** A watcher behind a relay that has exchanged nothing with its coordinator for half a minute has no stamps to go by. Nor are stamps any use where the delay is on the line and under 400 ms, which does no harm.

## Behind a relay

Such a watcher compared clocks only when it asked its coordinator for the voters, every twenty seconds.

| option | cost with sound clocks, in a crowd of 900 |
| --- | --- |
| A session request every three seconds | 300 replies a second from the coordinator |
| An acknowledgment of each `Stay` | 500 datagrams a second from it |
| **Each peer compares its clock with its parent's, and a relay warns its children.** Chosen | Nothing |

A watcher that is warned, or sees its relay's clock gain, counts no ticks, as one that is fed by the coordinator does. A relay with a wrong clock of its own so costs each of its children a session request every three seconds. A lying one could cause those before, by holding ticks back.

**Test.** `slow_clocks::so_does_a_watcher_behind_a_relay_whichever_of_the_two_clocks_is_wrong`, among 70 peers. With a coordinator half as fast again, the oldest view without a mark was 5.01 s old, and is now 1.79 s.
Its second case, a slow watcher, passes without the fix too: in so small a world the two peers happen to speak. That also spoilt the first three scenes, in which the watcher was the coordinator's neighbour in the overlay, or was soon to ask for the voters.

**Left.** A link compares clocks once the child has sent something, which is every four seconds at least, if a batch follows within half a second. A clock that has changed its pace since is the case that [no design mends](unavoidable.md#a-clock-that-slows-as-the-cell-falls-silent).

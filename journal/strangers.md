# Knowing who speaks for a cell

## The problem

The transport proves a sender's key, and a group checks its own members. But everything *between* groups, and from a
group to a player, was taken on the sender's word. Reading the dispatcher showed that any invited peer could deliver an
invented avatar, acknowledge a delivery so that the source forgot a real one, tell a player "saved" or "fenced", divert
a route for good with a high epoch, seat honest peers in a group of its own making, learn a founder's member id by
asking it to prepare, and make an orphaned replica erase itself.

Rosters change every few minutes, and after an hour nobody of a group may be left. Nothing may be added to an action's
path, and recovery must stay possible whatever has happened.

## Options

Only the last was built, in two forms.

| option | why not |
| --- | --- |
| A chain of signed rosters from the cell's birth | Sound, but it grows by about three links for each repair, every link needs a majority's signatures to be worth more than one voter's word, and a stranger to the cell must fetch and check all of it. Former voters could still sign a fork. |
| The parent keeps its children's rosters | Every repair becomes an entry in a second log, and 512 cells freeze with each parent. |
| Believe whoever our own lookup meets | A whole lookup on the path of a crossing into a sleeping cell. And it believes any peer on the way, however far from the key. |
| **Two witnesses near the key** | Chosen. A peer near the key is one that a lookup would have met, so it need not be found by one: the claimant may say whom to ask. One round trip to one other host settles it, and after that known voters vouch for their successors. |

Why two, and not a majority of the closest? Whoever can put two keys next to a cell can put one there and be recruited,
and one lying voter is already fatal. More witnesses would cost time and buy nothing.

## What it costs

`evening` at 400 peers for four minutes, seed 1, one run each. There were 31 joins and 23 to 25 failovers in a run, so
those columns are rough.

| | `seen_ms` p99 | `cross_ms` p50, p99 | `join_ms` p50, max | `failover_ms` p50, max | `packets_per_s` p50 |
| --- | --- | --- | --- | --- | --- |
| Everybody is believed | 184 | 350, 518 | 716, 883 | 1292, 1547 | 84.2 |
| The claimant is asked for its roster | 182 | 350, 672 | 950, 1308 | 1404, 1657 | 83.2 |
| **The first word carries the roster** | 184 | 350, 560 | 878, 1053 | 1200, 1545 | 82.8 |
| As it landed (5af1df3), with much other work that saves packets | 180 | 351, 580 | 898, 1114 | 1260, 1497 | 75.8 |

A crossing hardly notices, because an offer is taken on credit: the destination asks its witness while both cells
commit. The source tells the player who the destination's voters are. A join pays in full, since a new avatar is
delivered without an offer. In a big world fewer witnesses have a connection open, which has not been measured.

Two thousand swarm runs passed with the last form. Afterwards, crowds were made to ask for their roster every 20 s, so
that they know the heir, and a peer that knows a roster was made to ask one of its voters before it asks the claimant.

With the gate, the allowances and the share for long actions switched off, 14 of the 16 stories in `strangers.rs` and
`floods.rs` fail. The other two, a replay and a flood of small actions, test defences that were there before.

## Wrong guesses

- **That two witnesses can always be had.** A founder's group of one, in a world that has suddenly grown, could never
  have recruited. Hence the lone witness, who is believed when nobody gainsays it. That at once let a stranger pass for
  any unborn cell, so a doubtful claim now asks the parent for the cell's birth, and the true founders gainsay it.
- **That whoever gainsays a lone witness knows better.** When everybody says goodbye, the last one out may be a voter whom the early leavers never knew.
  Those who left before hearing of their removal then spoke against it, and for each other, for ever. With goodbyes cut off after 0.2 to 0.9 s, 13 of 16 simulated
  worlds of 16 peers had a cell that was still short after two minutes, with one voter and no way in. A host now knows that it is *defunct* once it has been told of its removal, or
  too many of its fellows say that their seats are gone, and yields to a later roster. That alone took up to 92 s, since two defunct hosts still closed the
  case by naming each other. Our first try at showing the bug let every goodbye run its two seconds, and all 24 worlds were whole in 7 to 11 s. With the
  second rule too, all 16 are whole in 10 to 14 s. Fellows who never come back say nothing, so a stale host can still hold out if most of its roster is gone for good.
- **That a group could screen unknown members in the same way.** A new voter with the best log, and two laggards who
  witness each other's old roster, would never elect anybody. So they are screened only while there is a coordinator.
- **That being a voter is enough.** Every peer is a voter of some cell, and the player took an outcome from any cell.
- **That the first attack test attacked.** It lied to the destination's coordinator, which had meanwhile handed over.
  Its second half, in which a true voter tells the same lie and must succeed, showed that.
- **That 40 open actions bound a flood.** Forty of 32 KB kept the others waiting for 1.6 s to over 3 s. With long
  actions held to 15% of the uplink, 59 of 64 lines took 160 ms or less, and five took 310 to 360 ms: that is one such
  action on its way to eight followers. It is still over the 300 ms that was wanted. The largest action is now 16 KB, which mends it.

## Floods, on real processes

The simulator charges no processor time, so `cargo bench -p driftmoor --bench flood` floods the coordinator of nine real
peers on loopback for ten seconds, and times another player's actions until they are saved. One run, of about 420
actions a row, all saved. **The machine was busy** (a load of about 25 on 32 cores), with a shared disk.

| flood | at 10 Mbit/s: p50, p99, max in ms | at 50 Mbit/s | Mbit/s sent back at 10, 50 |
| --- | --- | --- | --- |
| None | 2.1, 3.8, 4.9 | | |
| Lookups, one to a datagram | 2.2, 4.2, 134 | 2.1, 5.1, 16 | 1.3, 8.3 |
| Lookups, packed | 1.7, 3.1, 16 | 2.1, 4.1, 7.4 | 0.7, 1.7 |
| Handshakes from one address | 2.2, 5.2, 44 | 2.3, 5.6, 28 | 0.7, 2.7 |
| Handshakes from 64 addresses | 2.4, 5.0, 19 | 2.6, 29, 39 | 6.5, 19 |

The last row failed at first. Each address kept to its allowance, but together they filled the socket with handshakes,
and a follower's acknowledgment waited behind them all. At 50 Mbit/s the longest wait was 564 to 1,028 ms in three runs.
Callers now wait in a queue of their own, and sixteen are answered in a turn: 39 to 64 ms in four runs. A limit on the
rate of all handshakes together was not built, since it would slow a crowd that calls its new coordinator.

Two earlier runs were noisier, with maxima of 17 and 57 ms without any flood. In those, single lookups at 50 Mbit/s had
maxima of 450 and 188 ms, and the coordinator changed once. We do not know that the machine was to blame for that.

Loopback hides one cost. QUIC's acknowledgments and its answers to callers do not pass the peer's pacing, and the last
column is more than many homes can send. That has not been timed on a slow uplink, nor mended.

## Keys and addresses

Twelve keys of 16 bits of work took 688,125 tries and 32 s on a busy core. More would make joining tedious, and would
still be nothing to an attacker with a graphics card. Two peers of one address may sit in a group, so that a household
can both host and never be a majority of five.

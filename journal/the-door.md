# The door: a first join, and a wave of them

## The problem

A first join took some twenty round trips. And 67 joins a second into a world of 20 stalled most of those who were already in.

All figures are simulated on the model of QUIC, with one seed, so differences of 30 ms or less may be chance.

## A first join

`evening`'s network with 1,000 peers, one cell each, and sessions of four minutes: 81 joins. Each row adds to those above it.

| change | `join_ms` p50 | max |
| --- | --- | --- |
| before | 1,356 | 1,891 |
| Directions from the inviter, `Expect` to the first cell, and joining the overlay only once in play. These three were not timed apart | 856 | 1,212 |
| The session reply that comes on arrival counts as current, since it has this run's login | 774 | 1,046 |
| A lookup stops when directions come, and the next round waits for the witnesses | 760 | 1,251 |
| No bandwidth probes until in play | 716 | 1,215 |

Tried, and dropped:

| change | p50 | why |
| --- | --- | --- |
| A newcomer's lookups ask five at once, not three | 774 to 866 | It is short of uplink, not of luck: each dial is a full datagram, at an assumed 2 Mbit/s. |
| Assume 6 Mbit/s until the first probe | 716 to 694 | Too little for the risk to thin lines. |

What is left is three handshakes and three commits in series: admission, making the avatar, and its arrival. Two commits would need an avatar that is made
outside its home, or a key that is admitted without asking whether its invite was withdrawn. Neither was worth a promise.

**Wrong guesses.** That the inviter's hint had always been used: it was dropped, since the inviter had shown no lineage. The same dropped a parent's word about its newborn,
and those joins took 5 s. And that the first hop was a handshake and a round trip: the first bandwidth probe added 45 ms to it.

## A wave

800 come within 12 s to a founded world of 20, on `launch`'s network.

| | before | after |
| --- | --- | --- |
| actions unanswered, of 35,000 | 4,606 | 14 |
| `seen_ms` p99 | infinite | 240 |
| `join_ms` p50 / p99 | 13,824 / 40,448 | 7,616 / 10,496 |

"After" has the first three rows above as well as the queue. The rate, 16 a second and a tenth of the population, was a first guess that held, and no other was tried.
It does not slow down when the world struggles. A window of joins in progress would, but the door would have to trust newcomers to say when they are in.

The queue is two counters, and each applicant keeps a signed ticket. Turns by the clock would be simpler, but are handed out at the rate of a world of 20, which a few seconds later is ten times as large.

## Where strangers start

A list of open islands would be one more special cell. Instead a newcomer asks the nearest peers that its lookups have met, over connections that are open anyway, and takes the first island with room.
With four asked, more than half of 30 newcomers began an island of their own. With ten, 13 did.

## Launches

With quicker births as well, at reduced sizes:

| | `join_ms` p50 / p99 | `stalled_players` | `cross_ms` p99 |
| --- | --- | --- | --- |
| `launch`'s first 500 joins, before | 3,320 / 9,824 | 0.17 | infinite |
| after | 1,140 / 2,600 | 0.004 | 1,868 |
| `own/worldwide-launch` at a fifth, its first 100 s | 2,720 / 11,840 | 0.12 | 2,832 |
| the same, asking for an unborn parent at once too. Other changes came between | 2,624 / 6,448 | 0.11 | 3,192 |

`launch` still misses its line for crossings, and `worldwide-launch` its line for stalls. Its slowest joins had waited for lookups to miss their homes' parents.

## The slow tail

One seed each, on the model of QUIC. The changes in a row were not measured apart.

| world | change | before | after |
| --- | --- | --- | --- |
| `own/growth` at a quarter, five minutes, 255 joins: `join_ms` p99 | The list below | 2,104 | 1,596 |
| `worldwide`'s network, 400 peers, 167 joins in a minute: `join_ms` p50 / p99 | The same | 1,524 / 2,768 | 1,464 / 2,680 |
| The same | Also the next row's change, and [the choice of recruits](congestion.md#slow-repairs) | | 1,460 / 2,992 |
| `worldwide-launch`'s network, 300 join 10 in 90 s: `stalled_players` | The list, and a birth's lookup ends once 15 of the closest 20 have answered | 0.036 | 0.013 |

- A newcomer that is admitted, and has not found its home, asks the parent. In `growth` the slowest had waited over a second for a lookup to miss it.
- Lookups and witnesses prefer open peers. A hidden one takes three round trips to answer, and an open one two.
- The view is asked for together with `Expect`, which is repeated to a new coordinator. The first cell tells the way to the home, and the player tells the home a way that it has found late.

**On three continents the p99 has not moved.** The chain is still the inviter (530 ms at the median), admission (900), the home (1,190) and the first cell (1,460).
The slowest joins have one step to a coordinator that takes over a second, for a cause that was not found. Or their first cell changes its coordinator, who then needs witnesses for the home.

In a slow first sail, the parent's lookup for founders had taken about 900 ms.

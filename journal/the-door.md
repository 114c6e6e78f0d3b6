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

## A second pass

These were built together, and not measured apart:

- A lookup asks an open peer before a hidden one, unless it is four times as far from the key. A second witness is sought first among those who need the fewest handshakes.
- Among many, the search for founders ends once fifteen of the twenty nearest have answered.
- A newcomer asks its home's parent as soon as it is admitted, asks for its first view with its announcement, and passes the way to its first cell on to its home.
- A long message that already waits for a peer is not queued a second time.
- A parent's coordinator is no candidate for a child whose key is far from it.
- A recruit counts for less the longer its copy would take, by the spare uplinks of the holders that it can reach directly.

One simulated run each, on seed 1. The first three are shortened.

| | before | after |
| --- | --- | --- |
| `own/growth` to 250 peers, `join_ms.p99` | 2,104 | 1,596 |
| 300 arrivals on `worldwide`'s network, `join_ms.p99` and `stalled_players` | 4,720 and 0.036 | 3,520 and 0.013 |
| `worldwide` at 400 peers with 167 joins, `join_ms` p50 / p99 | 1,524 / 2,768 | 1,460 / **2,992** |
| `poor-lines` at 400, `repair_s.p99` | 259 | 100 |

**200 real peers on four cores** still do not play well. In one try, on a machine whose load was 200 to 700, half of all actions took over 3 s, and one transfer had not ended by the audit. Its avatar was still on its way, and not lost.
They sent three times their usual packets, where they had sent thirty times.

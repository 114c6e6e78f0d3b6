# The night: ten times the cells on each peer

**The problem.** At `8c2ed67`, repair in `trough` fell behind and never caught up. All figures here are from `sim` with QUIC modelled, one seed, and small worlds:
the load on a peer is that of the full size, but rare events are not.

## The first cause was gone already

`trough` differs from `night` by its cells and by 5 ms of jitter, and the old pacer took jitter for a queue ([uplink.md](uplink.md)). With the new network layer and no
other change, `trough` at 80 peers for 15 minutes met every line: `repair_s.p99` was 146 s, and no seat stayed empty.

## The second: a backlog fed itself

So we made it harder: the lines of `households`, and a population that is still falling. In `own/dusk`, 110 peers become 50 in ten minutes, and **80 of 2,530 cells froze,** with the uplinks full. We counted
bytes by kind of message in a shorter run: 60 peers with 40 cells each, of whom a fifth leave in two minutes.

| gigabytes in 280 s | chunks stored | lookups | forwarded | candidate polls sent | frozen |
| --- | --- | --- | --- | --- | --- |
| before | 4.0 | 3.4 | 1.7 | 876,000 | 1 |
| no lookup while candidates say that they are busy | 6.4 | 0.1 | 1.6 | 1,794,000 | 0 |
| one refusal serves all groups; no detour round a busy holder; urgent copies go to short queues | **7.9** | 0.1 | 0.6 | 337,000 | 0 |

**A search that found everybody busy was repeated from the start, lookup and all.** Lookups and forwarded bytes outrank copies, so the longer the backlog, the less was copied. The first two changes also
rank copies by how many there are ahead of each, where all recruits of a group had been equally urgent. After the last row, holders began to serve by that rank too.

| `own/dusk` | frozen | falls to within one failure | seats empty at the end | needless elections | `seen_ms.p99` |
| --- | --- | --- | --- | --- | --- |
| before | 80 | 592 | 7,635 | 163 | never |
| after (`262b3fa`) | **1** | 29 | 1,321 | 27 | 692 |

**It still misses.** At its end 12% of the peers leave each minute, which asks about twice what the uplinks carry. We kept the scenario as it is. Having seen that, we gave `own/day-and-night` the shape of a cosine, whose fall
eases off at the bottom, and not an even pace. **The whole of that day has not been run.** Its hardest 36 minutes have (`own/small-hours`: 2,500 cells, from 163 peers to 50 and up again). No cell froze or came within one failure of it, and every seat was filled.
But `repair_s.p99` was 804 s, `seen_ms.p99` 354, and there were 186 needless elections.

What is left: in the short run, about 2,400 of 8,200 members that were shed were still running. Most were on lines that had sagged to 0.5 Mbit/s. With 400 replicas, such a peer is taken for dead.

## A slow disk took on more than it could write

In `own/reshaping` a cell has some 150 small chunks, and each takes a sync. That is four seconds a cell on a disk of 25 ms. A newcomer has no seats, so a dozen groups chose it at once.
It had their chunks in seconds, and was writing them for over a minute. The first suspects, from reading, were a busy recruit that is asked again, and rescues that block other copies. The slowest repairs showed neither.

A peer now says that it is busy once its open invitations would keep its disk syncing for ten seconds. To add that time to its load in a poll would not do, since all the polls come before the first invitation.
To sync many chunks together would be better still, and is not built.

| 300 peers for four minutes, one seed | before | after |
| --- | --- | --- |
| `repair_s` p50 / p99 / max | 6.6 / 47.1 / 87.8 | 6.5 / 25.1 / 29.4 |
| `copied_per_lost_byte` | 1.14 | 1.15 |

The second run also had the [quicker end of a sag](uplink.md#a-sag-that-outlasted-itself), though no line sags here. Test: `repairs::a_newcomer_with_a_slow_disk_…`.

## Nine full copies, or five

We built the other design (`498f52b`, measured on top of `262b3fa`). Five *holders* keep a cell's chunks. Four *witnesses* keep the log and the mural, and are replaced in a second or two.
What is acknowledged must be on a majority's disks, so a witness votes only while holders outnumber witnesses. In the short run above:

| | disk a peer, MB | copied, as a share of the full copies lost | seats empty at the end | falls to within one failure | frozen, of 2,400 |
| --- | --- | --- | --- | --- | --- |
| **nine full copies** | 733 | 0.60 | 3,150 | 18 | **0** |
| five holders | 439 | 0.52 | 1,522 | 133 | 9 |

Both were limited by the uplinks, so five copied nearly as much and got further. In a steady night they would copy five ninths as much; we did not run that. But each lost holder takes a witness's vote with it, so two losses bring a group to
five voters, where it takes four with full copies. Three more freeze it. **We kept nine.** Letting witnesses keep their votes would mend that, and then a minority could take the only copies of a page.

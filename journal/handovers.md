# Handovers that went wrong

**The problem.** The first `festival` at 40,000 peers met every line but one: it had a needless election, where it may have none
(`results/festival-sim-40000-one-needless-election.json`). `evening` had had one in two runs, and `peak` two. Small worlds have too few handovers to show it.

**Wrong guess:** that it was the crowd's cell, since it came in the very second in which the crowd broke up. We ran the seed again with a line for each
step of every handover. It was a cell with one player, and a coincidence.

    568.840  the coordinator orders a better placed voter to take over; its router is overflowing
    569.440  it gives up, and goes on to log three more entries
    569.915  the transport's repeat of the order arrives; the voter stands, with a short log
    569.989  the coordinator is deposed by the higher epoch, and nobody can vote for the candidate
    570.692  somebody else is elected

The same trace showed something that we had not been looking for: **116 of 942 handovers did nothing at all,** and closed their cell for 600 ms each. The order
arrived in time. In the three that we followed it worked at the second try, and the successor seemed to be a fresh recruit. A story then showed that Raft drops an order
that comes together with the news of the voter's promotion.

## Options

| | |
| --- | --- |
| Wait 2 s before giving up | Not built. Every silent successor would stall the cell for as long, and a later order still does harm. |
| Send the order once, beside QUIC | Not built. The links fall back to QUIC just when the uplink is congested. |
| Count such an election as planned | No. The players wait for it all the same. |
| **Date the order by a heartbeat** | Chosen (`group/src/handover.rs`). It needs no new message, and the heartbeat also carries the promotion. |

It costs a round trip, in which the cell is closed. A review found that our first version waited for the coordinator's own fsyncs, and that one whose
disk has stopped hears no answer and so could never hand over. Both are mended.

Before and after, simulated, with one fault at the coordinator of 500 players and one seed. Each crowd was back under 210 ms in the ten seconds after those of the fault.

| the coordinator | actions refused | needless elections |
| --- | --- | --- |
| says goodbye | 0, 0 | 0, 0 |
| has an fsync of 500 ms | 0, 0 | 0, 0 |
| has a full disk | 411, 405 | 1, 1 |
| falls to 3 Mbit/s | 729, 259 | 0, 0 |
| gets 400 ms more delay | 110, 53 | **0, 1** |

We did not trace the last. 300 peers with 3% loss and sessions of 8 minutes had no needless election either way, so they show no gain. Their `cross_ms.p99` was
842 and 926 before, and 1,014 and 978 after, on two seeds.

## One message, never called off

Dating the order cost a trip through the coordinator's uplink, and the usual reason for a handover is that this uplink has half a second of queue and drops
packets. Traces of `households` showed the heartbeat or the order lost, the handover called off after 600 ms, and a second try to a worse successor.

The harm of a late order came from *going on* after giving it. So the coordinator now never goes on (`group/src/handover.rs`). It tells all voters at once, the successor
stands when it has the last entry, and the others stand in their turns if it does not. The heartbeat, the four stages and the check of the successor's cost are gone.
A silent successor now costs an election's turn, where it cost 600 ms of a closed cell.

**Wrong guess:** that this would end the stalls. By itself it did little, since nine packets in ten were being dropped: see [stalls.md](stalls.md).

# A crowd among strangers

**The problem.** `peak` met its lines at 2,000 peers on three seeds. At 40,000 its `crowd_seen_ms.p99` was infinite (`results/peak-sim-40000-stalled.json`).
The crowd stalled once for over 20 s. And for two minutes after it had broken up, its cell refused about 250 actions in every ten seconds and had a needless election.

In our small worlds half of everybody was in the crowd, so nearly every peer that the coordinator needed was connected to it already. At full size each is a
stranger, and a stranger is a handshake of 1,500 bytes that the links cannot hold back. A run takes 48 minutes, so **we did not trace that one.** We built
cheaper worlds with the same trait, 2,400 or 16,000 peers who mostly stand still, and mended what showed there. All figures are simulated, from one seed.

## Nobody strong was left

A crowd's group had two strong seats, and the other seven stayed with its first, weak hosts. A new heir takes ten seconds to copy the cell from them. If the coordinator goes
in that time, one with 2 Mbit/s wins and is [buried](gray-failures.md) before it can recruit. A coordinator that said goodbye would also pass over its heir for a weak voter, if the
heir had just missed a packet.

From 200 players on, four seats now go by strength, and an heir that is a little behind is still preferred. That leaves five near the key, of the four that a lookup needs.

| 900 players, two coordinators gone 5 s apart | two strong seats | four |
| --- | --- | --- |
| both silently (`scenarios/own/succession.toml`) | nothing for the 25 s that were left, 13,730 refusals in all | p99 2,464 ms in the worst ten seconds, then 208 |
| both with a goodbye | the same, 13,014 | 1,292, then 202 |

The crowd had had 10 s at its full size in the first column, and 20 s in the second. The strong seats are central too, so a quorum is nearer: the p50 of 500 players fell from about 156 ms to 151.

## Going home

When a crowd ends, some 27 players a second sail to as many far cells. The coordinator looked up each destination, and each avatar's home to tell it so.

| 16,000 peers, all with 8 Mbit/s; from 0 to 30 s after the end | handshakes a second | refusals | `cross_ms.p99` |
| --- | --- | --- | --- |
| As it was | | 339 | inf |
| Fewer lookups at once on a busy uplink (not kept) | about 220 | 124 | 4,784 to inf |
| And no scouts for any stranger, as an experiment | about 200 | 296 | inf |
| **The sailor looks, and homes wait their turn** | about 90 | 0 | 556 to 624 |

Pacing could not help, since the lookups that were wanted cost more than the uplink had to spare. But the sailor's own uplink is idle. Whoever sails from a crowd now finds the way first, and sends
it with the action. The coordinator takes it as hearsay, as it does a newcomer's, and needs three handshakes instead of fifteen. Homes are looked up three a second.

## Two ways in which a stumble fed itself

The last row also has these, and we did not measure them apart.

- **Scouts.** A player whose action is late probes the coordinator, and on a miss sends twelve scouts, who all have to dial it. In a crowd of 100 or more, a player behind a
  relay now probes at once only if the events are coming smoothly, which makes the fault its own. We had tried that and dropped it, because in a small world it gained nothing, and with half
  of the coordinator's links cut it made players wait 6 s. That came of the relays holding back too. They no longer do, and the worst p99 is 1,436 and 1,744 ms on two seeds, for 1,248.
- **Handing on for a dip.** Taking over is a burst, which made the new coordinator's uplink look weak, so it handed on in turn. While we let it do that at once, a crowd moved four times in ten seconds. It now goes by its best figure of the last eight.

**What it cost.** A coordinator whose uplink really falls to 3 Mbit/s under 500 players used to be buried outright, and replaced in 2.7 s. Now it limps until it hands over, and
500 to 600 actions are refused. At first it limped for 25 s, waiting for a better recruit that it could no longer feed.

# The world's figures, from any peer

## The problem

With 30 cells frozen, most peers reported none and `/healthz` said `ok`: a peer knew only the 45 cells that it hosts. Nothing counted players, waits or refusals.
`releases` dialled up to 160 peers at each call.

Wanted, at 4,000 peers: counts within 10%, a frozen cell within two minutes, and under 1% of the packets and bytes. That is 0.3 packets a second, and if possible no handshakes.

## The designs

Only the last was built. The others' numbers are worked out on paper, for 4,000 peers and one watcher.

| | packets a second, per peer | while nobody looks | counts | one frozen cell | one liar |
| --- | --- | --- | --- | --- | --- |
| Sketches, gossiped over open sessions | About 10 rounds of exchange in a minute, of 3 KB each way: **1.3** | The same | 3% for the total, and worse for an area | Needs a second flood, and expiry | **Any count, for everybody:** it sets a register, and all keep the largest |
| A sample of 400, with alarms pushed | 0.02, but 400 lookups and 1 MB of handshakes at the watcher | Alarms only, but a storm of them in an outage | 5% at one sigma, and **40% for joins** | Quick | One sample. It can flood alarms |
| A flood over open sessions, summed on the way back | 5 questions and their refusals: **0.3 to 0.45** | Nothing | Misses 1% or more | May be missed | **Any count:** nobody knows how large its subtree should be |
| **A tree of key ranges** | One question, one answer, and two acknowledgments: 0.09 | Nothing | Exact | Within the minute | Its range, whose size is known |

Partners alone cannot carry any of them. A group is drawn from the 32 peers closest to a key, so partners form islands of a few dozen. Only players and lookups link those.
So the tree needs some handshakes, where a peer has no session into a range. That is its price for being exact and bounded.

A walk counts each peer's own line: its release, its player's cell, its last minute's outcomes and times, the cells that it coordinates, and those in which it votes and nothing is saved.
Frozen cells travel as sets, so nine voters count once. No alarm is pushed, since a walk every 45 s is quick enough. `releases` now reads the same sum.

## What each piece gains

Each was switched off in `stories/overview.rs`.

| piece | without | with |
| --- | --- | --- |
| A question is passed up to whoever counted that peer last | 30 watchers among 150 cost 4,579 messages | 1,206. One watcher costs 305 |
| No part may outweigh the next largest by more than half, and 20 | One lie makes 1,000,129 of 150 | At most 200 |
| A peer that has come back keeps quiet about its old replicas for 65 s, and about those whose groups went on | It reports a sound cell as frozen | None |

## What one liar can do

Only admitted peers are heard. A liar speaks at most for the range in which its key lies. That is a sixteenth of the world, or from about 500 peers down, a few dozen peers.
Among 32 or fewer the watcher asks everybody itself. A parent is remembered only if it lies within the range, so a liar cannot draw other ranges' questions to itself.

| figure | bound, in a large world |
| --- | --- |
| Peers, players, areas, releases | It can drop or relabel 6.25%, and add about 4%. So it can move a release's share by ten points. |
| Stalled players, joins | It can add a tenth of the number online. These are small numbers, so it can raise a false alarm. |
| Actions' times | It has a tenth of the weight: the median stays between the true 45th and 55th percentiles. It can set the 90th and 99th. |
| Crossings, refusals | It can add a tenth of the number of actions, and so set the crossings' times. |
| Frozen and endangered cells | It can hide those whose voters are all in its range, and no others. **It can invent any,** so `audit` a cell before you act on it. |
| Working and busiest cells, age | Not bounded, but for the size of the world. It can also make the map as coarse as 16 by 16. |

A liar that heads its range stays there for as long as somebody keeps watching. Nothing in a peer acts on the figures. Only `patch --release` reads them, for its check of four in five.
A liar can have any peer count each depth once in 45 s, which is a few hundred small questions, and pays for each from its allowance.

## Measured

`crates/lab/sim/examples/overview.rs` watches `worldwide`, with cells of 10 KB and the model of QUIC, and crashes 19 voters halfway.

At 500 peers, five walks each counted the peers exactly, in 1.5 to 3.1 s. All 47 frozen cells showed, and no others. A walk was 2.04 messages and 81 bytes for each peer.

At 4,000 peers, on seed 46, each figure beside the lab's:

| at | took | peers | playing | working cells | frozen cells | questions without an open session |
| --- | --- | --- | --- | --- | --- | --- |
| 30 s, while all start at once | 3.3 s | 3,996 of 4,000 | 3,963 of 3,995 | 19,978 of 20,000 | **4 of none** | 10 |
| 83 s, as the voters crash | 5.0 s | 3,979 of 3,981 | 3,979 of 3,980 | 19,866 of 19,926 | None yet, of 74 | **224** |
| 138 s | **over 10 s** | | | | **Not shown,** of 74 | **225** |

The third walk had sent 8,139 messages, and had not ended when its client could wait no longer. The cause was not traced. The client got the sum from 83 s, with its age, since that was the more complete.
The run ended before the next question. **So frozen cells were not seen to show at 4,000 peers.** By the timeouts that walk ends within 80 s of the crash.
A fresh sum that lacks a part would have served better than a whole old one: `answer_clients` should prefer it.

The lab calls a cell frozen when it lacks a majority, and the overview when it has saved nothing for eight seconds. That probably explains the four, which were not traced.

A walk was 8,165 messages and 363 KB. Allowing an acknowledgment for each and eight packets for a handshake, that is 0.1 packets a second for each peer at one walk in 45 s.
A peer sent 130 a second, so that is under 0.1% of the packets. Of the bytes it is less.

On 48 real processes on loopback, the command took 27 ms, `/healthz` 47 and `/metrics` 17. Seven voters were killed: `/healthz` told of 18 frozen cells after 25 s, and was plain again 46 s after they restarted.

## Wrong guesses

- The atlas showed its figures only after 10.7 s. Its first question came before it had connected, and it then waited its turn. Now it takes 1.2 s with the page's loading, on a lone peer.
- A banned peer showed a whole world of one, since nobody answered it. It now shows no coverage, as does a peer that is cut off from many.

## Not done

A cell with no voter online is not seen. Its parent knows that it was born, so a set of births could be summed too, at three bytes a cell. Nothing was run above 4,000 peers.

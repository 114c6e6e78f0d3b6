# Upkeep of many idle cells: bundles and credit

**Problem.** A reboot, a goodbye or a returning friend concerns every cell that two peers share. [Turns](bug-333-explored-world-elects-for-ever.md) guessed how many cells a line could
deal with at once, by eleven constants. They were slow, and each guess bred a bug: [483](bug-483-friends-quit-together.md), [484](bug-484-friends-swamp-a-thin-host.md), [574](bug-574-overlapping-goodbyes.md) and 575.

All figures are simulated, on 1 Mbit/s, by `lab/sim/examples/upkeep.rs`. Bytes and packets are one friend's, on the wire.

## Where the time went

| for each cell, with turns | time | bytes | packets | share of the line in use |
| --- | --- | --- | --- | --- |
| Eight friends reboot, 1,000 cells | 187 ms | 6,150, and 7,080 at a second reboot | 28.7 | 26% |
| One of two quits, 3,000 cells | 27 ms | 523 | 2.4 | 15% |

So there were three factors: the line stood idle for three quarters of the time, a packet carried about 210 bytes, and each reboot also paid for an election and a checkpoint that nobody needed yet.
The floor for a reboot is what the restart rule must say: each member tells a majority its new incarnation, and hears the incarnations that they know. That is five questions and five answers of at most 83 bytes.

## What was built

- **Bundles** (`net/bundles.rs`). The messages of idle cells gather for each partner, and leave in the class of views. So they yield to play, and do not count as the strain that causes handovers.
- **Credit.** The receiver says `Done` once it has read a bundle and written what came of it, behind its answers. That one delay includes both lines, its processor and its disk.
  Only the *beginning* of a job needs credit, so answers cannot deadlock. The measured delay is added to every timeout of a bundled replica.
- **One queue** (`host/upkeep.rs`): shedding, confirming, a coordinator's work, repeats, and last the election of a whole idle cell.
- **Briefs** (`group/src/brief.rs`). Seats and hashes are left out, and a hash shows whether the receiver put back the very message. Otherwise it asks for it whole.
- **A first round of confirmation asks only a majority.**

No rule of votes or restarts changed, so no model did. A brief expands to the same message or to none, a bundle only delays, and a member could always hear from just some voters.

## Options

| | why not |
| --- | --- |
| One digest of (cell, epoch, tip) for a pair | An answerer must record each new incarnation, and show those that it knows. A digest could carry that only if an incarnation were a peer's and not a seat's, which is a new restart rule. |
| One signature over a hash tree | A pair's goodbye has two or three signatures a cell. A certificate is stored and shown for one cell, so each would need its path, which is longer than a signature. |
| Compressing bundles | Nearly all their bytes are random: seats, nonces, hashes and signatures. |
| Whole idle cells never elect | Thaws, orphans and `status` all read a long lack of a coordinator as trouble. Electing last gives the same gain. |
| A clock for each replica that stands while its messages wait | Its times are compared with the host's in dozens of places. |

None of those five was built.

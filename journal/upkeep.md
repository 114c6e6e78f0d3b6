# Upkeep of many idle cells: bundles and credit

**Problem.** A reboot, a goodbye or a returning friend concerns every cell that two peers share. [Turns](bug-333-explored-world-elects-for-ever.md) guessed how many cells a line could
deal with at once, by thirteen constants. They were slow, and each guess bred a bug: [483](bug-483-friends-quit-together.md), [484](bug-484-friends-swamp-a-thin-host.md), [574](bug-574-overlapping-goodbyes.md) and 575.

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
- **One queue** (`host/upkeep.rs`): shedding, confirming, groups of one or two voters, a coordinator's other work, repeats, and last the election of a whole idle cell.
- **Briefs** (`group/src/brief.rs`). Seats and hashes are left out, and a hash shows whether the receiver put back the very message. Otherwise it asks for it whole.
- **A first round of confirmation asks only a majority.** That was [taken out again](several-old-disks.md#the-wait-began-too-early).

No rule of votes or restarts changed, so no model did. A brief expands to the same message or to none, a bundle only delays, and a member could always hear from just some voters.

## What each step gained

One seed each, unless more are named. Steps in one row were not tried apart.

| step | eight reboot, 10,000 cells: all confirmed | one of two quits, 300 and 3,000 cells | 483: five quit beside a busy stayer | 484: the last of seven plays after |
| --- | --- | --- | --- | --- |
| Turns | 52 minutes until all had a coordinator, as measured earlier | 9.0 s and 81 s | cells freeze | over 15 s |
| Bundles, briefs, the queue, and credit as a share of the receiver's line | 207 s, 1,690 bytes a cell | 1.6 s and 9.0 s | 213 of 216 freeze | 22 s |
| Credit follows the delay of `Done`; short bundles wait; elections wait for busy partners; learners hurry no cell; a leaver waits for a suspect | | 1.6 s and 9.7 s | 208 freeze | 5.5 s |
| A packet's worth of jobs may always be under way | | 1.6 s and 9.5 s | none, in 196 s | 3.4 s |
| Only a majority is asked; no signature on a pair's handover | 94 s, 850 bytes. A second reboot: 111 s, 1,110 bytes | | none | 1.0 to 2.6 s, on two more seeds |
| Short groups first, and nothing begun while answers pile up (another seed) | 91 s, and 113 s at a second reboot | 1.6 s and 8.2 to 8.8 s, on three seeds | none | |

During those four reboots 107 cells were asked for, and the slowest committed after 2.1 s. The line was 72% to 81% full, and the scheduler's pace is 90%.
1.6 s is the least that a goodbye lasts. Of 43 drawn worlds of two to six friends, with 70 to 400 cells on 0.5 to 10 Mbit/s, who quit 1 to 6 s apart, the last to quit opened every cell in all.

On real processes, on a loaded machine, the script of 574 held once, with goodbyes of 1.6 s for 305 cells. That of 575 saw no cell silent for over 5 s in four runs.
But it also wants three voters in every cell within 150 s. With short groups first that took 148 s in one run, and longer in another. Before, it took longer too. Half of the host's line went to play.

## What failed, and wrong guesses

- **A share of the line is not enough as credit.** A `Fetch` of 20 bytes is answered by a snapshot, and one handover by five requests for votes. So the thin host queued half a minute of answers.
  Its credit then expired, since no `Done` came in five seconds, and nothing held the askers back at all. Credit now shrinks while `Done` is late, and a partner that still sends gets longer.
- **Shrinking it to 256 bytes made things worse** for a stayer whose cost is packets. Its lanes were always full of answers, so it began no shedding, and the leavers gave up.
- **The fastest peer began its elections** on the lines of those who were still being confirmed. That was the likely cause of the 1,690 bytes.
- **Among friends, the line does not say whether cells are many.** With 190 cells on about 3 Mbit/s, a peer went in and out of the queue, and 189 snapshots held up a birth. Among fewer than eighteen, more than 64 cells now always count as many.
- **483 had a second cause.** A leaver took a stayer that had missed one probe for gone, and left after 1.6 s.
- **A coordinator that has proposed a login counts as idle,** so the entry waited in a flooded lane, and a friend joined after seven seconds. A request now takes its cell out of the bundles, with all that it has queued there.
  That alone did not do: the cells that were awaited caught up ten learners each outside bundles, and a coordinator drops a login while its line has a queue. So learners that are far behind always get bundles, and so do the proofs that stale replicas ask for.
- **The busy stayer of 483 could still collapse,** as a shift in timing showed: five leavers' least credit brought it more packets than it could read. A partner that is both starved and busy is now given no new job.
  The figures above are from before these two mends.
- **Finishing one cell before the next** left half the cells with one voter while others had nine. So groups of one or two now go first.

## Eleven who come back (575)

Their joins took 5.15 s, and up to 6.9 on other seeds. The lone voter was dropping their logins, since its line had a queue of entries. Those were of about twenty idle cells, outside the bundles.

The first friends to have quit had few replicas left, so they spoke without bundles, and asked the coordinators of those. Such a question was taken to mean that somebody waited, so the cell spoke without bundles for three seconds, to all its learners.
They answered in kind, and their own questions kept it so. Now only a voter's question hurries a coordinator. A player who waits asks by other messages.

| on seeds 1 to 3 | after the last has started, all play | every cell has three voters |
| --- | --- | --- |
| Before | 5.15 s, and 2.8 to 6.9 on seeds 2 to 5 | under 90 s |
| After | 1.3, 1.2 and 2.4 s, and under 5 on seeds 4 and 5 | 57, 52 and 53 s |

**Its script still ends with "no scene",** before this and after, in one run each on a machine with a load of 100 to 500. That is the script's last line: the scene was set, no cell was silent for over a second, and some still lacked a third voter after 150 s.
There the friends play and sail, and all twelve have 1.5 Mbit/s, where the story's friends have 10. So the slow growth is the product's, and is [left](#what-is-left).

## Cost

A partner that answers no bundle holds up the idle cells that it shares for 5 s, or 15 s if it sends bundles itself, and can do so again. Repairs that can do without it overdraw by 64 KB. A cell that is wanted never waits for it.
The mechanism is four times as long as turns were: 232 lines and 14 constants have become about 910 lines and 20 constants. Two special cases of leavers, and the recruiter's pause, are gone.

## What is left

- **A busy stayer takes minutes.** With time for 150 packets a second, its packets still carry only about 300 bytes.
  And 483 is not closed. Its story passes on seeds 1 to 3, but on seed 4 the stayer loses the coordinators of a hundred cells within six seconds, is taken for down, and 121 cells freeze. That is not traced.
- **Returning friends are caught up through one line.** Eleven who come back to a lone voter of 260 cells on 1.5 Mbit/s take 8 MB of snapshots and certificates from it, and some cells have one voter for a minute. They could fetch from each other.
- **K102 is unchanged.** Voters ask their custodian about each ward every second, outside bundles. In that test it sent 1,859 reports in five seconds and then lost its cell, and only one ward's deposit was made in the next ten.
- **K83.** The two causes that were [traced](bug-k83-first-sails.md#what-is-left) are mended: a prepared seat keeps an early request for its vote, and a first founder stands whatever its line.
  Neither has a test of its own. Sixteen first sails at once on 1 Mbit/s are still refused, with 33 cells a peer, so not for upkeep.
- **K104** is round trips, which no bundle saves.

## Options

| | why not |
| --- | --- |
| One digest of (cell, epoch, tip) for a pair | An answerer must record each new incarnation, and show those that it knows. A digest could carry that only if an incarnation were a peer's and not a seat's, which is a new restart rule. |
| One signature over a hash tree | A pair's goodbye has two or three signatures a cell. A certificate is stored and shown for one cell, so each would need its path, which is longer than a signature. |
| Compressing bundles | Nearly all their bytes are random: seats, nonces, hashes and signatures. |
| Whole idle cells never elect | Thaws, orphans and `status` all read a long lack of a coordinator as trouble. Electing last gives the same gain. |
| A clock for each replica that stands while its messages wait | Its times are compared with the host's in dozens of places. |

None of those five was built.

# What trouble makes a peer send

**The code of this entry, `3efa4e54`, [was taken out](second-rung.md#what-was-taken-out), and [later brought back in part](bug-k31-starved-worlds.md).**

**The problem.** On 20 machines, losing a twentieth of the peers made the rest send [four times their packets](first-rung.md). `mayhem` was too slow to simulate. And 200 real peers on four cores never got going.

We counted every message by its kind and by the line that sent it, and every datagram by what it carried. Each figure is one run of one seed, with the light model of QUIC unless it is live.

## A twentieth die at once

`worldwide` with 400 peers and cells of 200 KB. The mean peer went from 94 packets a second to 417 at the worst, and was calm again after 8 s. Nothing fed itself. Each peer has 45 seats, so every survivor's
share is 2.3 repairs, and all began in the same second. They cost it about 1,470 packets:

| | share, with acknowledgments and forwarding (estimated) |
| --- | --- |
| Five entries for each repair: a removal, an admission, a promotion and two roll calls | a third |
| The copies. With cells of 2 MB they would be four fifths of all | over a quarter |
| A lookup for each group, among the same few neighbours | 15% |
| Dials to the dead | 9% |
| Alarms and indirect probes | 7% |
| Polls of candidates | 5% |

So most of it is needed, and can only be spread out. The verdict, the election and the removal of the dead voter are as quick as they were.

- **No lookup where the neighbourhood is known.** A coordinator shares groups with nearly all the peers near its cell's key. It looks them up only if that finds nobody, or seems to show drift.
- **A dead peer that has been released is not dialled for five more seconds.** One who only agreed with another's verdict waits two seconds before the first retry, by when it has mostly been released.
- **A group with eight of nine waits up to 12 s** if two of its coordinator's partners have died together. One with seven never waits, and those are a third of the seats here.

| | packets a second, in the first 10 s and the next | `repair_s` p50 / p99 | `failover_ms` p50 / worst, of 9 to 12 |
| --- | --- | --- | --- |
| Before | 255, 96 | 4.5 / 10.3 | 732 / 1,368 |
| All three | 218, 102 | 4.2 / 15.2 | 812 / 970 |
| **And a second's wait after any death** | 206, 110 | 5.2 / 15.1 | 760 / 1,028 |

The three were not run apart. By the census, queries in the first three seconds fell from 16 a second to under 3, and repeated dials by half.

**Wrong guess: that deaths are noticed together.** Most repairs had begun before the second verdict, hence the last row.

**What is left** is twice the usual packets for ten seconds. Fewer entries for each repair would be the next step, and needs the models.
The minute that real machines took to calm down did not show in the simulator, whose processors are never short.

## A twentieth are cut off

Each peer behind the cut dialled all its 34 partners without a pause, and a dial that gets no answer is eight datagrams or more. Beyond twelve lost partners they now take turns, and the first to answer hurries the rest.

With 300 peers and a cut of 20 s, the mean peer sent 272, 183, 165 and 104 packets a second in four steps of 10 s. With all the changes here it sent 218, 193, 148 and 108.

## A fifth leave in half a minute

Among 250 peers, 60% of them silently: 143, 252, 285 and 230 packets a second before, and 125, 206, 268 and 230 after. Spreading gains nothing where the deaths are spread already.
`repair_s.p99` went from 6.0 to 13.5, and the median failover from 438 ms to 425. No cell froze, and lookups found them all.

## Four cores

200 real peers in the dev profile, on four cores that other work shared. They sent 130 to 170 packets a second.

| what they sent, a second | why | now |
| --- | --- | --- |
| Up to 33 questions why a cell has stalled, and 20 answers | Each replica asked its eight fellows every 4 s, in case its owner should ask | In a large world, or when starved, only when the owner does |
| 9 notices of a new location | Round trips were noise | None while overloaded |
| 13 queries, and 9 answers | Among other causes, a slow query was repeated on the very stream that still held it | Only repeated on another session |
| 3 notices of a new rendezvous peer, though all were open | Trial calls came late. The verdict "hidden" then stood for ten minutes | Trials allow for lateness, and a late call reopens the question |
| 13 to 46 repeats of handshakes | The third try went in three fragments | Under congestion, only the fourth |

A *starved* peer, which has been late for an eighth of the last few seconds, also sends no drafts or receipts, pings no oftener than a healthy one, and puts off repairs of single seats. An overloaded one moves no group.

**They still do not get going.** With all but the rule for queries, they sent 100 and 98 packets a second in the first 10 s and the next 15, against 140 and 132. After that it was about 160, as before.

**Wrong guess: that the peers are the starved ones.** After the first half minute they went on sending what a starved peer leaves out. So they run on time, and it is the lab's emulator that waits, and drops their packets.
To a peer that is a lossy network, and over a quarter of what it sends there is QUIC's bare acknowledgments and probes. Only a limit on packets across all sessions would lessen those, and none is built.

## `mayhem`

We found no storm. Before any fault the mean peer sends 240 packets a second, since each player acts twice a second and crosses with every fifth action: 53 receipts, 47 appends and answers, and 20 messages for certificates.
The profile is flat, but for a fifth in signatures.

| the whole of it, at 200 peers | packets a second: at rest, worst 10 s | `final_seen_ms.p99` | `seen_ms.p99` | `failover_ms` p50 / p99 |
| --- | --- | --- | --- | --- |
| Before | 220, 533 | 137 | 2,096 | 664 / 2,304 |
| After | 220, 535 | 134 | **2,704** | 646 / **3,872** |

Both meet its lines. The tails are worse, and one seed cannot say whether by chance: two of the four partitions went worse, and two better. In the release profile the run takes 23 minutes of one busy core.

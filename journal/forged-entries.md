# What a lying coordinator can put into its log

**The problem.** Followers took whatever their coordinator proposed. By reading, it could act as any resident, lock one out with an unsigned login, jump the clock,
and import anything under a certificate of its own keys. Listing every command showed four more: the first release's commands, which need no certificate; one unreadable entry, at which
every replica halts; 41 refusals with huge ids, after which a player's own are too old; and telling a player that its last login had the highest number but one.

Each guard below was switched off in turn, and its story in `stories/forged_entries.rs` failed. The exceptions are under "Not tested".

## Actions: a signature each, but for a crowd's steps

| option | cost | |
| --- | --- | --- |
| A signature on every action | An action of 40 bytes becomes 96. By [the floor](overload.md) a root then sends 272 for 160, and at 4,500 a second each voter spends 22% of a core. | Not in a crowd. |
| One signature for a run of actions | The run is applied before it is signed. And a mismatch may be the player's lie, so any player could depose a coordinator. | No. |
| A one-byte MAC for each follower, as in PBFT | 8 bytes and no processor time, and it would close the hole. But a player can spoil its own tags, and new voters have none. So it needs a fall-back to signatures, also for a successor that never got them. | Not built. It is the next thing to try. |
| **A signature, left out for walks and gathers among 32 or more** | Those are three actions in four, and a forged one takes nothing away. | Chosen. |

Only the last was built, so the other rows are arithmetic. The signature names the cell, the login and the request, so one that a liar has kept is no good elsewhere or later.

## What the state cannot show: a second voter's word

The first idea was that a follower refuses what fails its check. But an honest follower's check fails too: its laptop has slept, or it is catching up on an old release's log. With at most one liar there is a
simple rule: **take a doubted entry if any other voter has it.** Only when a majority doubts the same sender do they elect another. That needs no mark in the state for "old", which a newborn cell's liar could have left unset.

A fixed limit on a tick's lead is useless, since the follower's clock follows each entry: the story gained 117 s in under a minute. So the leeway is a budget.

## Whose signatures: an endorsement, not nearness

The plan was to accept signers who lie near the source's key. That protects nothing. In a world of 1,000, one key in eight is near. Among 40,000 it is one in 312, but a traveller may come from *any* cell,
so the liar draws keys until a few lie near each other, and names the cell after them. That is minutes of work, and the keys need never be online.

All eight followers could hear the source's witnesses, at sixteen handshakes for each of a crossing's four imports. Instead **one** does, and signs what it found. It is asked at the offer or a neighbour's greeting, and the
coordinator proposes nothing until it has the answer, so no other action waits for it.

## Measured

A signature takes 23 µs to make and 50 µs to check, in three runs of 10,000 on a busy machine.
 At an action a second and nine voters that is 0.04% of a core more than before. Endorsements and their packets come on top, so the whole is probably over 0.05%.

Simulated, with one run of each:

| | before | after |
| --- | --- | --- |
| `evening`, 400 peers: `seen_ms` p50 / p99 | 78 / 121 | 79 / 124 |
| `cross_ms` p50 / p99 | 212 / 378 | 215 / 381 |
| packets a second, and share of the uplink (means) | 79.1, 1.47% | 81.6, 1.60% |
| `frenzy`: `crowd_seen_ms.p99`, at most 300 | 282, as the gate kept it | **446** |

`frenzy` misses mostly in its first twenty seconds, with 467 and 594. Later slices have 255 to 313. `own/liars` at 500 peers told 876 lies of 13 kinds, and broke no promise, even in the 46 cells that had two liars.

**The thinnest lines.** Twenty players on 400 kbit/s no longer fitted, and their cell was handed round for ever. It took three changes, and the stories failed without any one: such a cell cascades its entries, its learners catch up
behind the events, and it is not handed to a line as thin. A cell that is overrun even so must do neither of the first two, or its learners starve. The threshold for that was found by trying: it is 45 undecided actions. At 70 one story passed or failed by luck, and at 100 it failed.

## Bringing `frenzy` back

The 446 above was run with real QUIC, and before [rushes](rush.md) were met. With the light model, as the gate runs it, and with both, it was 305. The miss then lay in the steady crowd, whose log is some 1.5 Mbit/s.

- **A learner never caught up.** One that is far behind had two messages of 8 KB on their way. An entry is now over 4 KB, so that was two entries a round trip, which is the log's own pace. It now has a message for every 350 kbit/s of log.
- **The cell stayed at two copies,** where the last arrivals had pushed it, and paid a hop for each commit. A crowd of 200 that takes in neither travellers nor members now goes back to four sooner.
- **Four copies left the root five children,** which lost most of that gain. Such a root may now fill 79% of its line, for 70%, and has six to eight.

| seed 1, one run each | `crowd_seen_ms` p50 / p99 | its last ten seconds |
| --- | --- | --- |
| Before | 208 / 305 | 220 / 305 |
| The first two, with the new thresholds for every crowd | 205 / 303 | 214 / 290 |
| And heavy sooner while arrivals swamp the line, which was dropped | 206 / 299 | 218 / 296 |
| **The three above** | 194 / **291** | 198 / 279 |

In the second row the cell went to and fro between two copies and four while players still came. No other seed was run. The first ten seconds still have 572, where they had 227 before signatures and rushes:
the rush goes to a line of 10 Mbit/s, and to one of 17 only four seconds later.

## What the swarm found

Of 100 seeds from 700000101 on, **nine failed.** The swarm demands recovery even of a cell that the judge has excused, and the judge does not excuse the neighbour of one.

| seed ends in | what is known |
| --- | --- |
| 115 | A forged last number closed a border, and a traveller never arrived. Six followers had doubted the entry, and then five peers rebooted. The judge excused all twelve cells, for having had under five voters. Whether the entry got in that way, or through a rebooted member, is not known. |
| 190 | The same lie, doubted by nobody, in a world where nine groups were under five. The alarm `forked` names the neighbour, so it is not excused. |
| 123 | After three disks were wiped, the former liar still held its forged entry, and won every election. |
| 135, 140 | They do not recover, and pass without their lies. |
| 166, 167, 182, 194 | They do not recover, and were not traced. |

[Later work](used-up-epochs.md) found the main cause.

## An honest founder was refused

On real processes, a young world of 14 that filled up at once deposed its founder in five runs of six. The refused entry had an import that the founder alone had signed. It was queued while the group had under five voters,
and so needed no endorsement. But a notice waits up to a second for an entry to ride on, and by then the group had eight.

So a coordinator looks again, when it proposes, at imports that it queued in a small group. One that now needs an endorsement is taken afresh. The same six runs then refused nothing.
Followers could have been lenient for a while after growing instead, but that would weaken a guard.

The first guess was a promotion whose lineage came late. Waiting 1.6 s for it was built, and the real runs still failed, so it was taken out. A story did show that a lineage which reaches no follower
for 500 ms deposes an honest coordinator. That is left open.

## Wrong guesses

- **That signatures would only lower a full cell's rate.** They also lowered the share that it keeps while two learners catch up, from about 74% to 65%, since copies of the log now outweigh the events. A story failed on that.
  The first mend capped the reserve for learners and changed nothing: they were already counted among the copies.

## What a second reader found

- Whether the majority needs the sender was judged by probes, which a wiped, halted or full voter still answers. A bare majority could then neither take an entry nor depose its holder. It is now judged by who answers the doubt.
- An inherited import has no such escape. If only its endorser holds it, and the source's voters have all changed, a bare majority waits for one more voter. We left that, since the escape would let a liar invent avatars.
- A third reader then showed that a liar could make that silence, by keeping a voter's removal from it. Former voters are now answered too, which has no test. It would be better never to infer inability from silence.
- We widened the escape for the first release's commands to any log that it had stored, and took that back: it would have lasted for life. So a follower that has seen a certificate but lacks such entries needs two holders of them.

## Not tested

- A follower takes a tick of up to five years ahead from a peer that the majority needs. A story that was meant to show that passed without it, since its group had shrunk below five.
- A recruit compares the clock that it was given with two followers'. No lie sets it wrong.

[SECURITY.md](../docs/SECURITY.md) lists what a liar can still do.

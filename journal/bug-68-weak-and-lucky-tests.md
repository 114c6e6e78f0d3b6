# Bug 68: tests that had been weakened, and tests that passed by the draw

**Found by** the review at `ac880b5`.

## Weakened

| test | was | is |
| --- | --- | --- |
| `providers::after_an_hour_of_churn_…` | The churn ended before the outage. | It goes on through the outage and the repair, and ends just before the audit. |
| `guests::` | 40 s to settle, since cells are born all the while. | 30 s again. Cells that are born meanwhile are exempt from that, but not from the rule that the guest never has a majority. |
| `weeks::` | Every friend began with every chunk. | The three stories that once ran without them do so again, as well as with them. |
| The swarm's whole group | It tried one more vote at a time, and took any folder for a replica. | It tries every set of further voters, and counts only replicas that fill a seat of the latest roster. |

All passed at the first try.

## By the draw

**Nine hosts at 1 Mbit/s** failed on one seed of eight. The strong recruit had asked for a chunk at the old coordinator, whose line was still so overrun that not even
its refusal got out, and waited the whole five seconds for it. Now a chunk is asked of a good holder too, once the first is known to be strained (`env/chunks.rs`). On that seed the relief
came 8.9 s after the fall, not 12.8, and the story passed. It costs a chunk sent twice now and then. No cheaper test shows it, and the story's own seed passed before too.

With the round's other fixes it failed on two seeds of six again. The fingerprints of [bug 1](bug-01-shared-ids.md) had made the crowd's image 165 KB, from 129, and it took four to seven seconds
to pass the overrun line. Proposing fewer entries meanwhile was tried, and was worse, since it brought needless elections. Of sixteen seeds two still failed, and
any on which the relief comes later than about ten seconds does. Tracing the slow ones showed six causes.

| cause | fix |
| --- | --- |
| **The line was full of copies, not of new entries.** After one lost append, Raft answered each rejection and each reply to a heartbeat with the same 8 KB, up to six times in one instant. What waited behind them was dropped as stale, which began it again. | Entries that cannot have left yet are not queued again (`group/src/repeats.rs`). |
| The image was meant to get three quarters of the line, and got half. A turn comes only between two datagrams, and the lateness was never made up. | A bucket keeps its share. It yields to half while many entries wait: with three quarters throughout, nothing was committed for three seconds, and the coordinator lost its place. |
| Up to 120 KB of the image was the log since the checkpoint. | A coordinator that awaits relief takes its checkpoints eight times as often. |
| It handed the crowd to a voter that it knew to be as weak, which began the recruiting or the image again. | It holds out, if a much stronger recruit is coming and no voter is much stronger. |
| A successor that had not heard of the fall called its roll at ten times its line's pace. | A crowd's voter measures its line when it may soon take over. |
| The recruit asked the overrun former coordinator for a chunk, and heard only 3.6 s later that it was overrun. | A crowd's invitation leaves out the strained holders, if most are not. |

Seeds 1 to 28 then passed with the story's limits unchanged, with relief after 5.5 to 9.9 s, where it had been 6.9 to 11.7. The margin is thin on the slowest.
`thrift::a_repair_that_waits_…` and `pace::a_hurried_image_…` test the first two. The other four have only the story, and were not measured apart.
It costs a crowd a bandwidth probe at a failover, and a few more checkpoints while it awaits relief.

**The two stories of a relay's failure** could not be made to fail. In 90 draws of a relay that dies, stalls or drops, the longest silence was 877 ms of the second that is allowed, and in
all but two it was under 820. The draws that failed were from before the network layer was rebuilt, or soon after. Nothing was changed for them.

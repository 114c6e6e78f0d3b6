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
to pass the overrun line. That image now gets three quarters of the line, not half, and five seeds of six pass, with relief after 7.1 to 8.7 s. **The sixth still fails:** its coordinator's
queue is full of entries, and relief comes after 11.7 s. Proposing fewer meanwhile was tried, and was worse, since it brought needless elections.

**The two stories of a relay's failure** could not be made to fail. In 90 draws of a relay that dies, stalls or drops, the longest silence was 877 ms of the second that is allowed, and in
all but two it was under 820. The draws that failed were from before the network layer was rebuilt, or soon after. Nothing was changed for them.

# Bug 68: tests that had been weakened, and tests that passed by the draw

## Weakened

| test | was | is |
| --- | --- | --- |
| `providers::after_an_hour_of_churn_…` | The churn ended before the outage. | It goes on through the outage and the repair, and ends just before the audit. |
| `guests::` | 40 s to settle, since cells are born all the while. | 30 s again. Cells that are born meanwhile are exempt from that, but not from the rule that the guest never has a majority. |
| `weeks::` | Every friend began with every chunk. | The three stories that once ran without them do so again, as well as with them. |

All passed at the first try.

## By the draw

**Nine hosts at 1 Mbit/s** failed on one seed of eight. The strong recruit had asked for a chunk at the old coordinator, whose line was still so overrun that not even
its refusal got out, and waited the whole five seconds for it. Now a chunk is asked of a good holder too, once the first is known to be strained (`env/chunks.rs`). On that seed the relief
came 8.9 s after the fall, not 12.8, and the story passed. It costs a chunk sent twice now and then. No cheaper test shows it, and the story's own seed passed before too.

**The two stories of a relay's failure** could not be made to fail. In 90 draws of a relay that dies, stalls or drops, the longest silence was 877 ms of the second that is allowed, and in
all but two it was under 820. The draws that failed were from before the network layer was rebuilt, or soon after. Nothing was changed for them.

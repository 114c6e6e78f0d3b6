# Whose queue is it?

## The problem

A peer is never told its uplink, and a delay can mean four things: jitter, a stall of the Wi-Fi, its own traffic, or somebody else's upload. The old pacer
took every late answer for its own queue. At 2, 5 and 10 ms of jitter the median repair took 7, 19 and 73 s, beside idle uplinks.

The right answers differ. To its own queue a peer must send less. To another's it must not: sending less does not shorten a queue that TCP keeps full, and
only stops its own player. It must give its duties away instead.

## What all three controllers share

Every datagram times the way out. A queue in our own router delays all partners, so the signal is the least late of four. That cuts exponential jitter to a
quarter, and ignores a far peer's queue. A stall is told from a queue by being over within 250 ms.

## The three

1. **Delay only,** after sqm-autorate (`5125fb4`). A queue cuts the rate to nine tenths of what was being sent, and load without a queue raises it.
2. **Back off and see** (`8624ef6`). On a queue, send much less for a moment. If the queue goes it was ours, and if it stays it is foreign.
3. **Probe through the queue** (kept). Send a tiny packet, a burst of padding, and another tiny packet. Whatever else is in the router delays both alike, so
   their gap is the padding's time on the line. A line no faster than our sending explains the queue, and a much faster one does not.

`sim`, `shared-line` at 400 peers for 210 s, seeds 1 and 2, and `households` at 600 peers for 4 minutes:

| | delay only | back off and see | probe |
| --- | --- | --- | --- |
| `shared-line`: `stalled_players` | 0.089, 0.086 | 0.08 to 0.11 | **0.050, 0.029** |
| `seen_ms.p999` | 2,440, 3,144 | | **1,560, 1,460** |
| `bystander_seen_ms.p99` | 307, 332 | | 316, 321 |
| `needless_elections` | 1, 1 | up to 27 | 3, 1 |
| `households`: `seen_ms.p99` | 266 | 250 | 246 |
| `needless_elections` | 4 | 0 | 0 |

The first and the last were run on the same code, but for `households`, where the last is one commit older. The second is older than both, so its column is
only a guide. `households` wavers by 20 ms from one draw to the next, and does not tell them apart.

Both losers hold the game back under a foreign upload, which is just when its handovers need to get out. Delay only is 40 lines shorter, and otherwise as good.

## Jitter and deep queues

`sim` with 150 peers for 100 s, a median session of 15 minutes and 0.3 actions a second, one seed. From no jitter to 20 ms, the median of `repair_s` goes from
5.4 s to 7.7 s. The depth of the queue hardly matters, since copies never fill it.

![Median repair against jitter and against the router's queue](uplink.svg)

## A sag that outlasted itself

`own/small-hours` at 50 peers ended with three players cut off. They were behind symmetric routers, and by the trace one open peer was left. Its line had fallen from 20 Mbit/s to 0.5 for 30 s.
Its estimate was still 516 kbit/s 87 s after the line was back, so it forwarded next to nothing.

A probe that is too short to time gave only a lower bound, which left the estimate alone. It took two full readings to outvote the old ones. Those need long bursts, and the sag had used up the credit for them.
Now two probes in a row that show over twice the estimate replace the readings. One alone might be jitter.

| one seed | before | after |
| --- | --- | --- |
| `final_seen_ms.p99` (320) | infinite | 233 |
| actions refused | 44 | 4 |

The three are still cut off while the sag lasts. Test: the link's `estimate::a_line_that_is_back_from_a_deep_sag_…`.

## Wrong guesses

- **That noise could be learnt from each sample.** A sag brings many samples quickly, so the queue was learnt as noise before it was noticed. The median now
  moves by the clock.
- **That the least delay ever seen is the distance.** A partner first met during a queue has that queue in its floor, and looks punctual for good. Only a
  floor that was found on a clear line is trusted.
- **That our count of lost pings was a rate of loss.** Several lost to one partner counted as one, so a line that lost 36% of its exchanges read 10%. We
  first made the mean shorter, and then pinged more, which made the bias worse. Counting each one was the fix.
- **That a queue which our sending cannot explain needs no probe.** It cannot be explained by the *old* capacity. A line that had fallen from 10 Mbit/s to 1
  was put down to somebody else for good, in a story that failed only when a message grew by two bytes. A probe now follows that verdict too.
- **That any worsening was worth telling at once.** At 5% loss the figure wavered about the threshold, and the notices added a tenth to a peer's packets.

# 820. An idle peer's copies kept to one wrong reading for an hour

**Seen.** In [the drill](backups-of-any-size.md#the-drill), a founder sent its only follower one datagram of copies every 33 ms for ten minutes, on a line that it took for 21 Mbit/s.

**Cause.** Copies keep to the last probe's reading, or to less if that explains a late packet. A partner that stalls makes both far too low, and the next probe normally puts that right.
But a peer at which nobody plays [probes only once an hour](bug-576-an-idle-peer-rests.md), and copies did not count as a reason.

**Fix.** No probe is skipped while a copy waits for the uplink.

**Test.** `estimate::an_idle_peers_copies_speed_up_again…` has two peers and a line of 20 Mbit/s. The receiver stalls for about 40% of five seconds. These are the rates 35 to 55 s later, in 16 runs:

| | the slowest runs, in kbit/s | runs under 3,000 |
| --- | --- | --- |
| before | 382, 558, 784, 1,165 | 4 |
| after | 5,024, 6,422, 7,521, 7,599 | 0 |
| before, if the peer is not idle (8 runs) | 7,984, 8,391, 9,178, 9,421 | 0 |

The run at 558 took its line for 17.4 Mbit/s and suspected 0.8, which is the drill's sign.

## Wrong guesses

- That a suspicion must lapse. A peer that is not idle had always recovered.
- That a starved peer, which sends no probes, needs its suspicion to rise with the rate that meets no queue. That was built, and changed no figure in 112 runs, so it was dropped.
  In these runs a sender's own stalls cost it little: 5 to 14 Mbit/s.

## What is left: 1021

For as long as the *only* partner goes on stalling, for a fifth of the time or more, copies go at 0.1 to 3 Mbit/s. With one witness a far stall looks just like our own router's queue,
and each halves the copies' share. With several partners [the least late counts](uplink.md).

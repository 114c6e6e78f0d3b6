# Pacing: copying cells without stalling the game

This pacer has been replaced: see [uplink.md](uplink.md). Its harness and figures are at `8c2ed67`.

## The problem

A home router has one first-in first-out queue of 200 ms. A copy that fills it delays every commit behind it, whatever
priorities QUIC gives them. And a peer is never told its uplink.

## How it was measured

**These are figures from the crate's own harness** (`crates/link/tests/stories/net.rs`), from one seed:

    cargo run --release -p driftmoor-link --example compare

For two minutes a peer sends a 100-byte commit every 20 ms and a 16 KB view every second, while it copies 1 MB chunks to
a recruit without a break. *Unpaced* keeps up to 256 KB in flight and holds nothing back. The harness has no congestion
control, so at 2 and 3 Mbit/s, where that overflows the router, it shows more loss than QUIC would suffer. The two faster
links are the fair comparison.

*Share* is what was offered to the uplink. Times are milliseconds on top of the bare distance, p50 / p99.

| Mbit/s | learned in 10 s | copying | share | commit | view |
| --- | --- | --- | --- | --- | --- |
| 2 | 2.0 | none | 10% | 2 / 10 | 73 / 157 |
| | | unpaced | 247% | 126 / 354 | 183 / 641 |
| | | **paced** | 57% | **3 / 12** | 75 / 160 |
| 3 | 3.0 | none | 7% | 1 / 10 | 49 / 114 |
| | | unpaced | 242% | 145 / 337 | 215 / 927 |
| | | **paced** | 59% | **3 / 11** | 50 / 136 |
| 10 | 9.8 | none | 2% | 1 / 9 | 15 / 104 |
| | | unpaced | 104% | 190 / 299 | 215 / 433 |
| | | **paced** | 57% | **2 / 11** | 16 / 107 |
| 17 | 16.7 | none | 1% | 1 / 9 | 10 / 95 |
| | | unpaced | 100% | 97 / 127 | 104 / 113 |
| | | **paced** | 56% | **1 / 10** | 10 / 17 |

While pacing, the wait in the router had a p99 of 2-4 ms. A view's p99 is whether it lost a packet. `link::Tuning` still
has the switch.

## The choice

Pace at 58% of a measured capacity, and halve that when delay rises. A copy then adds 1-2 ms to a commit, and takes about
1.7 times as long as it could.

Pacing by delay alone, as LEDBAT does, was not built. It has to make a queue to find the capacity, it starts slowly, which
a view cannot afford, and it learns nothing while idle, when coordinators and relays must be chosen by their uplinks. So
capacity comes from packet trains, and delay is only the brake.

When a 10 Mbit/s uplink falls to 2 in the middle of a copy, the brake acts before the estimate does:

| second after the fall | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| estimate, Mbit/s | 9.3 | 9.3 | 9.3 | 9.3 | 9.3 | 2.1 | 2.1 | 2.1 |
| longest wait in the router, ms | 200 | 45 | 42 | 51 | 18 | 41 | 0 | 1 |

## What failed

Most of these passed their test, and showed only when the same stories were run on 40 other seeds.

- **Trains of 25 ms** (`a5a064a`). Against 2 ms of jitter, 12 of 320 estimates were more than 15% out, the worst 13.1 for
  17 Mbit/s. With 40 ms, none of 320. A train that proves much shorter than planned now only sizes the next one.
- **A train of the usual length after a fall.** It overflowed the router, lost its last packet and was never reported, so
  the estimate stuck. A train that follows a lost one, or a new queue, is a third as long.
- **Letting prompt packets out at the estimated capacity.** Under a lasting flood, an estimate that is slightly high fills
  the router all the same, and votes wait in it. They now leave at eight ninths.
- **Taking any two late peers as proof that the queue is ours.** A receipt is also late when its piece waited behind a lost
  one. The second opinion must be a pong, which waits for nothing.

## What is left

- A train is itself a queue of up to 40 ms: about seven in the first seconds, then one a minute. In 3 of 160 ten-second
  copies the router's p99 was 18-26 ms instead of under 10, most likely for that reason.
- An uplink that gets faster is noticed only at the next train, up to a minute later.
- A queue that never drains looks like distance after one or two minutes, and copying then stops yielding to it.
- A prompt message of up to 128 KB leaves in one burst, so that it keeps its order. On a slow uplink that fills the router.
- Trains have not been timed through a real QUIC stack, whose own pacing and batching may blur them.

## An uplink that was never measured

Nothing is held back on a mere assumption, so a peer whose 0.4 Mbit/s were full from its first second never got a train
through, never learnt its capacity, and so never held anything back. The story of a peer at its upload limit found that. Two
late answers now cut an unmeasured estimate however little is being sent, and the first real reading replaces such a guess.

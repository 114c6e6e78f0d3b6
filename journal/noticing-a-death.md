# Noticing a death: heartbeats, or a slow probe and an alarm

## The problem

Most peers leave without a word. Until a death is noticed its cells neither fail over nor repair, and the design's model
makes frozen cells 40 times likelier at 10 s than at 3 s. A peer has about 28 partners and 120 packets a second for
everything, so watching them may cost about 15. A false Down costs an election or a copy.

## How it was measured

**These are figures from the crate's own harness** (`crates/link/tests/stories/net.rs`), not from the lab or real peers:

    cargo run --release -p driftmoor-link --example compare

It has the scenarios' default network, and a rough QUIC with handshakes and retransmission. Packets exclude QUIC's
acknowledgments. 120 peers stand in a ring, in groups of nine out of 16 neighbours. Each row has 300 silent deaths, and
three runs of ten minutes without one: *calm*; *lossy*, where a fifth of the peers lose 5% of their packets; and *full*,
where another upload overflows the routers of a fifth of them for half of each minute.

Times are milliseconds from the death, p50 / p99. False reports are Suspect / Down, for one peer in an hour.

| design | packets/s | Suspect at all partners | Down at a partner | Down at all | false: calm | lossy | full |
| --- | --- | --- | --- | --- | --- | --- | --- |
| heartbeats every 3 s | 10.8 | 3268 / 3600 | 2137 / 3897 | 3768 / 4100 | 25 / 0 | 121 / 0 | 157 / 0 |
| heartbeats every 1 s | 30.1 | 1206 / 1380 | 1143 / 1753 | 1705 / 1878 | 70 / 0 | 112 / 0 | 156 / 0 |
| heartbeats every 0.3 s | 90.1 | 550 / 662 | 812 / 1085 | 1050 / 1167 | 147 / 0 | 277 / 0 | 140 / 0 |
| 3 s, alarms from whoever notices | 11.2 | 1238 / 3203 | 838 / 1798 | 1738 / 3703 | 27 / 0 | 116 / 0 | 155 / 0 |
| **3 s, alarms passed on** | **11.2** | **463 / 854** | **846 / 1253** | **963 / 1354** | 26 / 0 | 114 / 0 | 153 / 0 |

All five are still in the code, as `link::Tuning`.

## The choice

Slow probes, with alarms that are passed on: about the speed of 0.3 s heartbeats for an eighth of the packets. There are
no appointed watchers, so none has to be replaced. A peer's 28 partners are out of phase, and together probe it nine times
a second.

The last 500 ms, from Suspect to Down, are the same in every row. They are the price of no false Down: the routers at
both ends can each add 200 ms without warning. Suspect is wrong every two minutes or so, and suits only what is cheap to
undo.

## Wrong guesses

- **"The first to notice tells the rest."** It knows only the groups that it shares with the dead peer. The partners
  outside them are left to find out alone, hence the fourth row's p99. So whoever is told, and then misses a probe of its
  own, tells its groups too. A false alarm does not spread, because the next probe succeeds.
- **"Partners drift out of phase by themselves."** An alarm puts them all back in phase, and so does a boot. In 2 of 11
  trials nobody so much as suspected the death for about 2 s. Pings that are sent together now draw their next delay
  from the whole interval.
- **"Any packet saves a probe"** (`a5a064a`). A packet to all partners, such as the peer's own alarm about somebody else,
  then resets all their timers at once. 4 deaths in 600 took over 1.6 s to reach everybody, the worst 3.3 s. Now a packet
  answers a probe but never puts one off. Busy pairs pay what idle ones do, and need no separate exchange of vitals.
- **"Ask the peers that were heard last to forward."** When a peer loses half its links, those are its fellow sufferers,
  busy with alarms, and it was reported Down. Forwarders are now drawn by lot. Only a peer that seems cut off itself asks
  whoever it heard last, which finds the one connected peer of the Omni-Paxos cases.
- **"Waiting longer is enough when our router is full."** A full router drops the scouts, which leave in a burst, and at
  17% loss each way all five direct pings are sometimes lost too. A verdict now waits for a round of pings that did not
  meet a full router, five times at most.

## The slow failovers

At 40,000 peers one failover in a hundred took over 2.2 s, and they came by peer: all seven cells of one coordinator took 2.5 to 2.9 s.
That is what the fallback adds up to when the partners are late. A player missed its coordinator after 0.5 s, but told the members only
after its own verdict, and they then held a trial of their own. It now tells them at its first miss. We did not trace those runs, and small
worlds do not show the tail, so all that we know is that the next
full-size run, with many other changes too, had a p99 of 1,872 ms for 2,208.

## Sharing the verdict

Each partner held its own trial of 500 ms, from its own first miss. So the first knew of a death at 0.9 s, and the voter who was to stand at up to 1.5. The first now tells those whom it
alarmed, and they agree after two misses of their own. With sessions opened during the election, median `failover_ms` went from 1,264 to 1,140 (250 peers on clean lines, 14 deaths).

## Electing on suspicion

An election is safe without a verdict, so we had the followers of a cell with players stand once the coordinator had missed a few probes (`e0d98d5`).

| stand after | clean lines: `failover_ms` p50 / p99 | `needless_elections` there | the same, for 100 lines that sag to 0.5 Mbit/s |
| --- | --- | --- | --- |
| one miss | 748 / 1,424 | 0 | 8 |
| two | 788 / 1,559 | 0 | 6 |
| three | 768 / 1,119 | 0 | 9 |
| **the verdict** | 1,096 / 1,516 | 0 | **1** |

Each is one run of 200 or 250 peers. Suspicion saves a third of a second, and costs nothing on clean lines. But a router that fills is silent for as long as its queue, which is 500 ms in `households`, and no
follower can tell that from death any sooner. `households` has a thousand sags and allows 20 needless elections, so the verdict stays. The queues came from bandwidth probes, from cells just taken
over and from our own pauses to drain, so no one fix would remove them. The players of those cells gained nothing that we could measure: `seen_ms.p99` was 313 to 326, against 286.

[failover.md](failover.md) goes on from here.

## What is left

- No false Down in these runs is not none. Before that last fix, 4 of 100 runs with six overflowing routers had one. One
  of the four came as the routers filled, probably before the accuser knew of its own queue, and the fix does not cover it.
- A peer that is cut off entirely is seconds slower to report the others Down. That is deliberate.
- A peer that can send but not hear counts as Up until it gives up on its connections, and cannot make new ones.
- With few partners there is nobody out of phase. In a world of two, a death takes up to about 4 s, unless the layer
  above calls `check` when an answer is overdue.

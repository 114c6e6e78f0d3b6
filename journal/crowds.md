# Crowds: 900 players on hosts with 2 Mbit/s

**The problem.** The coordinator cannot send every event to every watcher: the busiest ordinary cell has 315 of them.

## The design

Every watcher has a *feed* with one parent. The coordinator assigns parents, and a child taps its parent for what it
lacks. While the root has room, every watcher hangs from it. Beyond that, strong and central watchers relay signed
batches. There is no switch: a cell of one is a tree of one.

- **A relay is a peer, not a player.** In a crowd of 900 somebody crosses out every 37 ms. If relays left with their
  players, the tree would lose one every second. So they stay on duty, and the tree changes only when a peer dies.
- **Events, not commands, go down the tree.** Watchers could replay the log instead, but would then need every avatar's
  satchel and passport in their first view, and every crossing would carry them. An event averages 9 bytes.
- **A relay's view is checked too.** A signed batch carries the hash of the view after it.

## What happened when we ran it

All figures are simulated. The first version had all of the above, and **did not survive the first ten seconds**:
`crowd_seen_ms.p50` was infinite, and 25,635 crossings were refused (`festival`, 1,200 peers, 4 minutes). The tree was
never the problem. We had designed for the steady crowd, and the danger is the first twenty arrivals, on a host that
still believes in its old uplink. We mended it in five steps, on a small copy (250 players arriving in 33 s):

| step | what the trace showed | the crowd's p99, 10-20 s in | 40-50 s in |
| --- | --- | --- | --- |
| Count views and murals in the tree; foresee the crowd | 2 Mbit/s is full at twenty watchers, three seconds in. | inf | inf |
| Stop doubting a coordinator that has just answered | A full router lost the packet trains, so the estimate stayed at 9.7 Mbit/s for ever. | inf | inf |
| Cut the estimate when the router overflows | Repeated offers and knocks filled the log, and their entries starved the events. | inf | inf |
| Propose each offer and knock once; let newcomers in only within a budget | One 2 Mbit/s host carried 160 players. But the image for its successor waited 18 s behind the views. | 242 ms | inf |
| Send a small image at once; keep the log for whoever is catching up | A strong watcher took over 8 s after the first arrival. | 397 ms | 225 ms |

With all five, 900 players arriving in two minutes (1,200 peers, 200 s): `crowd_seen_ms` p50 172, **p99 220**, p999 301;
`cross_ms.p99` 1,420; no needless election; two crossings refused, both in the first ten seconds.

## Wrong guesses

- That a weak coordinator should hand over to a better member at once. The other members were as weak, and only had
  staler figures. The cell bounced between them, paying a handshake with every player each time. Now members measure
  again when a crowd forms, and for four seconds only outsiders are believed.
- That retries are harmless because they are idempotent. They are, for correctness. For load, each of 250 waiting
  cells asking "who coordinates?" three times a second is more than the whole uplink.

## The first ten seconds, again

Later changes made the forming of a crowd worse, and showed what it really waits for. Six seeds, 300 players arriving in
40 s at hosts cut to 2 Mbit/s, in a world of 400:

| | the crowd's p99 in the first 10 s | `cross_ms.p99` over 25 s |
| --- | --- | --- |
| After the five steps above | 451-2,392 | 2,368-3,968 |
| Handshakes counted in the uplink, and a quicker gauge | 403-4,864 | 1,992-7,552 |
| **The root's real backlog of views counts** | 266-500 | 1,392-2,472 |

We blamed the handshakes, and taking them out again changed little. The tree had assumed that views get a quarter of the
root's uplink. Beside the log and the events they get a trickle, so newcomers hung from a root that would show them
the cell seconds later, while strong players stood idle.

At twice that rate of arrival a weak coordinator let in 108 players, had no uplink left to bring its successor up to date,
committed nothing for four seconds and resigned. Meanwhile every cell whose offer it had ignored was asking its members
whether it was dead. Now it answers *later*, and while a much stronger recruit is on its way it admits one player for each
40 kbit/s and no more. That trades crossings for events: over five seeds the crowd's p99 went from 367-1,136 to 224-388 ms,
and refused actions (nearly all of them crossings) from 8-179 to 2-35 a run.

**Then checking who speaks for a cell undid it all** ([strangers.md](strangers.md)). In a world of 1,150, with 15 arrivals a
second, the weak coordinator asked witnesses about every source, those sources lost their pings in its full router, and each
sent twelve scouts, who all had to dial it. Six seeds, the first 22 s:

| | refused actions | needless elections | the crowd's p99 |
| --- | --- | --- | --- |
| As it was | 492-935 | 3-14 | 15,584-inf |
| Three scouts after a stranger, not twelve | 213-802 | 1-11 | 7,280-inf |
| Handshakes never hold up a commit | 16-728 | 0 | 1,404-inf |
| **An offer is put off before its source is checked; no searching while backed up** | 0-72 | 0 | 292-1,420 |

The scarce thing at a weak host is handshakes: 2 Mbit/s is 160 a second, and nothing above the transport paces them.

## Three thousand, at fifty a second

The cell held 3,000 players well once they were in, and collapsed while they came: the uplink of its coordinator went to saying *later*.
Some 1,500 waiting cells each offered twice a second, the answers queued in front of the log's entries, and whoever got none began
to doubt and to dial. Now a *later* says how long to wait. The turns are spaced so that repeated offers take 3% of the uplink, and one
whose turn would come after its four seconds is not repeated at all. Simulated, 3,100 peers:

| | refused actions | needless elections | the crowd's p50, p99 |
| --- | --- | --- | --- |
| Before, seed 1, at two commits | 32,754; 57,887 | 1; 1 | 260, inf; 1,676, inf |
| **With turns,** seeds 1 and 2 | 1,038; 421 | 0; 0 | 248, 2,312; 227, 652 |

A crowd that acts faster than its cell can bear is in [overload.md](overload.md). What happens when a crowd loses its coordinator is in [crowd-failover.md](crowd-failover.md).

## Two ways to spread events

**Committed batches** go down the tree once, signed. The rival, **drafts** (`37ef890`), has the coordinator work out each
entry's events on a copy of the state and send them down while the followers write. A notice with the signature follows the
commit. Batches then queue behind each other in the shadow of the commit, and only the short notice is waited for.

900 players (`scenarios/own/crowd.toml`), seeds 1 and 2:

| | `crowd_seen_ms` p50 | p99 | `uplink_share.p99` |
| --- | --- | --- | --- |
| **Committed batches** | 155.5, 171.0 | 202.0, 220.5 | 0.38, 0.39 |
| Drafts and notices | 159.0, 171.5 | 203.5, 219.0 | 0.42, 0.43 |

No gain, for twice the packets and a second copy of the state. The notice has to make the same hops as a batch, so all
that can be saved is the time to put the events on the wire. At 9 bytes an event that is less than half of a packet: the
rest is headers and the signature, which the notice has too. Drafts would pay with events ten times the size.

Stripes over several trees were not built. They help where uplinks are scarce, and here 26 relays serve 900.

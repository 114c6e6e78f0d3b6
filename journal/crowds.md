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

## Losing a crowd's coordinator is still the weak point

The first `evening` at 40,000 peers had one busy cell in which about forty actions a second were refused for the last ten
minutes, and whose group never became whole. `peak` at 1,200 peers collapsed for minutes too. No answer was wrong.

We reproduced a collapse with 300 players in one cell of a 380-peer world: cut its followers to 3 Mbit/s, then kill its
coordinator. The successor has to shake hands with everybody and build a new tree. While it is late with events, every
player knocks and complains, and answering that takes the whole uplink. The stronger peer that it has recruited never gets
its copy.

| | after the death |
| --- | --- |
| As it was | Still refusing every action 65 s later, when the run ended. |
| No snapshot is sent into a backlog | The same. |
| And knocks and complaints are ignored while the uplink is full | Back at 237 ms after 35 s. |

With members of ordinary strength the same crowd takes 5 to 15 s to come back, where the aim is 5. We have not shown that
the cell at 40,000 peers failed in this way, only that it looks the same from outside.

These are brakes, not a cure. The cure is for a crowd to have a *strong successor already in the group*, and for the tree
to outlive its root: relays know their children, so a successor need speak only to the relays.

## Not done yet

The rival ways to spread events (proposals sent early with a commit notice behind them, or stripes over several trees)
have not been built.

# Transfers: an avatar is in exactly one cell

**The problem.** Two logs must agree on one hand-over, while either may lose its coordinator or its majority at any
step, and messages may come years late. A player waits for it, so each commit on the way costs about 70 ms and each hop
35.

## Options

| protocol | commits that the player waits for | why not |
| --- | --- | --- |
| The starting design: offer, reserve, depart and arrive are all entries | 4 | The first entry buys nothing. |
| **The offer is only a message** | 3 | Chosen. |
| No reservation either | 2 | An avatar could depart for a cell that has been frozen for an hour, and its player would wait with it. |

Only the middle one was built; the counts are arithmetic. It measures 335 ms at the median and 443 ms at p99 (`calm`,
simulated, 600 peers), against a limit of 800.

Nothing need be committed before `Depart`, because the action's own id already makes it idempotent: of `Depart` and
`Abort`, only the first for an id has any effect, and the outcome is recorded in the avatar. A coordinator that dies in
mid-offer leaves nothing to clean up. The player's peer asks again, and the reservation lapses by itself.

The reservation stays because it is the only *proof* that the destination can commit. It also earns its time twice: the
destination starts sending the view and the mural when the offer arrives, so both are there before the avatar is.

## Taking a number once, for ever

A destination cannot keep every number that it has taken. Each delivery carries the lowest number that is still open
between the two cells, and the destination keeps that floor and the few numbers above it: a few bytes for each source.

## Finding an avatar again

The source keeps a *trail* to where the avatar went, until the avatar's home cell has committed the news. The trail is
separate from the transfer, so a frozen home holds up no crossing. The price is a lookup and two more entries a
crossing, off the player's path.

## What failed

- **A player who missed its own departure was lost for good.** Cut off just after the crossing was sent, it came back to a
  cell that had long forgotten the trail, and knocked there for ever. It asked its home only while it had no cell at all.
  `split` showed it as a `final_seen_ms` of infinity. Now every fourth unanswered knock goes to the home.
- **One crossing in a hundred took 950 ms, not 350.** A peer kept at most 16 feeds of events, and counted those of the cells
  that it coordinates. So the best placed peers, who coordinate most, ignored the view of the cell that they were
  entering until they knocked 600 ms later.
- **We held a player's later actions until its crossing ended,** thinking that they were meant for the other side. They
  cannot be: the client has not seen it yet. Holding them only made a slow crossing stall everything.
- The model check found three holes in the protocol as first written down. See `model-checking.md`.

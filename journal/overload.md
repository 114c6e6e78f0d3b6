# Overload in one cell

**The problem.** `frenzy` offers one cell 4,500 actions a second. It could save 3,000, and saved 1,500. Its coordinator sent about 530 bytes for each action.

## The floor

With the lab's mix an action is about 40 bytes in the log: 8 of fingerprint, 8 of signature on average, and the rest the action and its ids. Its event is about 20 in a batch.

| bytes that the coordinator sends for an action | before | four copies | two copies |
| --- | --- | --- | --- |
| The packet that acknowledges the request | 70 | 0 | 0 |
| The log | 8 x 40 | 160 | 80 |
| Events, to the fewest children that keep the tree shallow | 4 x 20 | 80 | 80 |
| In all, without packet headers | 470 | 240 | 160 |

The floor is 60: one copy of each. But then one death stops everything, and each halving of a fan-out is another hop.

## The design

- **Followers pass entries on** (`coordinator/cascade.rs`). The coordinator signs each member's own append, so the group's protocol is unchanged.
- **Requests go unacknowledged** under a heavy load. The event is the acknowledgment.
- **The tree is sized by what is offered,** and the root by what it really sends beside the events.
- **A full cell announces an interval,** in its signed batches, and each player's peer has a token bucket. A refusal from the coordinator is a packet, half of what the action would cost.
- **A leaf hangs where events reach it soonest,** by the peers' locations, and the root of a small crowd has up to 100 children. Neither was measured by itself.

Not built: packing the entry, which would save about 3 bytes of 40; and followers who make the events from their own state, which would take the root's 80 bytes away.

## What each gained

All simulated, with the light model of QUIC, and one seed each. The small copy of `frenzy` has 300 players who gather in 20 s, on lines a third as fast. Its last ten seconds:

| 1,500 offered a second | saved a second | what was taken: p50 / p99 ms |
| --- | --- | --- |
| All of it, before the mend of catching up | 1,520 | 232 / 353 |
| The same, but the coordinator sends every copy | 1,119 | 205 / 292 |
| The same, but requests are acknowledged | 1,536 | 247 / 536 |
| **All of it** | 1,543 | 222 / 310 |

Over the whole of that run `crowd_seen_ms` went from 946 / infinite, with 3,011 refused, to 212 / 336 with none. The tree's sizing and the announced rate were not measured alone.

`frenzy` itself, before the last three mends below: **190 / 269,** none refused, 4,600 saved a second. The coordinator sent about 290 bytes for each, with five children. Ten actions a second were not run at that size.

The small copy at 22 a second, three times what it can take, saves 2,240 to 2,400 a second. Once all have arrived, the p99 of what is taken was 516, 392 and 726 in three slices of ten seconds.
**While they arrive it is about 3 s, which misses the 500 ms.** Newcomers' views and handshakes are not in the arithmetic, and a new coordinator has to find the rate afresh.

## Wrong guesses

- **A repeat by a timer.** Unacknowledged requests were sent again after 1.5 smoothed answer times, measured from the last copy. That never grew, so under a queue every action went twice.
  Repeats and refusals took 1.5 of 5.7 Mbit/s. Now a later action's event shows the loss.
- **That a slowed cell's stream says what a child costs.** Fewer, larger batches look cheap, the root took more children, and the cell slowed further.
- **A token bucket kept as a time.** Each lengthening of the interval gave every player a token at once.
- **That only appends with the same entries need go by way of a follower.** The others overtook them, and thrifty replication made many differ. Four planned copies cost more than six.
- **That a member who makes progress keeps up.** A recruit's catching up went through a follower, and filled its uplink.
- **That only its stale appends should wait behind the events.** Its newest overtook them, so it was sent them all again, for as long as the load lasted.
- **That a plan should stand until it breaks.** One spike left a third copy for good, and a full cell at 82% of its best rate.

At twenty actions a second, a sixth of the players never arrived. Their crossings waited while forty later actions pushed them out of the session record, and ended unknown.

## While a crowd pours in

One seed each, at the gate's size.

- **Stale reads fed themselves.** A newcomer whose view is late asks all nine voters for a stale one, again and again. Those took 2.3 of a coordinator's 5.7 Mbit/s, and 4,000 commands queued. While a crowd's log moves, a member now gives one in two seconds.
- **A queue stood in a cell that was not full by its arithmetic,** since the root still had 11 to 18 children where that assumes four. A crowd that acts eight times a second is now limited at its first queue.
- **A strong voter was passed over** for a recruit that was no better, for eight seconds. A recruit must now be better by a handover's margin to be waited for.
- **A learner never caught up** in a full cell, on what was left over. While one lags, the cell reckons with four copies of the log.

Over the first minute `taken_seen_ms.p99` was 5,392 with only the second of these, and 792 with the first three. From the twentieth second on, each slice of ten was under 450. **The first twenty seconds still miss the 500.**

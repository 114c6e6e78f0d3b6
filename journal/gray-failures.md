# Coordinators that are alive and useless

**The problem.** Every crowd that we had measured lost its coordinator cleanly, or not at all. The swarm tries every fault, but in worlds of
twenty. So we crossed the two: 28 faults, each at the height of a crowd of 500 in a world of 650. All figures here are simulated, from one seed
unless it says otherwise. No run with time to settle broke a promise, but two faults stopped or slowed the cell for as long as they lasted.

## Buried alive

Cut the uplink of 700 players' coordinator from 17 to 1.5 Mbit/s (`scenarios/own/buried.toml`), and nothing more is saved. Its router stays full although
the links hold back all that they can. What fills it is below them: acknowledgments of 700 players' repeats, the transport's own repeats on 700
connections, and handshakes with their scouts. After four seconds it resigns, and **the resignation does not get out.** A pong now and then does, so
its followers think it well, and turn each other's trial votes down.

We had built elections on the peers' liveness so that an idle cell costs no timer. That left nothing that asks whether the *log* moves.

| option | the crowd is playing again after | and when half of the coordinator's links are cut instead |
| --- | --- | --- |
| As it was | never, on four seeds of four | p99 1,248 ms in the worst ten seconds |
| Players of a big crowd do not probe a silent coordinator | never, on four of four | |
| That, and followers disown it after 2 s without an entry | 3 to 4 s, on four of four | **5,984** |
| Disowning, and players take turns to petition a silent cell | the same | 1,244, but a 15 s partition of 30% cost 484 refusals, not 82 |
| **Disowning alone** | the same | the same as it was |

Only the followers of a crowd keep this timer, since they are awake anyway and know that an entry is due every second. It is Raft's ordinary
election timeout, and the trial vote still needs a majority who agree. The lab counts the election as needless, since the deposed one was running.

**Wrong guess:** that the pongs were the flood. They were 480 KB a second in the first trace, and taking them away changed nothing.
Both ways of quietening the players were dropped. The first came back in another form, [for a large world](crowd-among-strangers.md).

## A slow disk

A coordinator whose fsync takes 500 ms kept its crowd at a p50 of 1,000 ms for good: it applies only what it has written, and a disk counted as failed only at
3 s. Now what the quickest of its last eight writes takes beyond 60 ms is added to its remoteness, and the usual comparison hands the cell on. The p99 was back at 202 ms in the next
ten seconds.

## Uplinks that change under the tree

A coordinator heard of a watcher's uplink once, when it knocked. A player who hosts nothing had no partners, so never measured itself, and was taken for 2 Mbit/s.
And relays that had sunk while the root's estimate dipped never rose again. Now such a player borrows six partners until it knows, a watcher in a crowd
reports a change of a quarter, and sunken relays are lifted, four a second. 900 players who all start in one cell at the same instant went from
a p50 of 1,304 ms to 262. Their p99 was still 1 to 3 s in the first 45 s.

## A hundred elections at once

At night a central peer coordinates over a hundred cells, and so does its successor a second later. It began a lookup for each group's recruit at once.
The queries waited in its own uplink, were taken for slow, and were repeated and widened: 17,000 messages in two seconds, ahead of which its players
got no answer. A peer now has eight such lookups under way, or sixteen for groups in danger. The same death, at 600 peers, cost 2.2 s instead of 3.1.

## What is left

The first two have since been mended: see [duties.md](duties.md).

- **When nobody in the group can carry the crowd any more,** it does not come back in a hurry. With all nine hosts cut to 1 Mbit/s under 500 players, nothing
  was saved for the 45 s that it lasted, and with every peer cut to 3 Mbit/s, little for 30 s. Each successor is buried before it can recruit.
  A crowd that *forms* on hosts of 1 Mbit/s is relieved within 20 s, and one on 0.5 Mbit/s was not within 80.
- A coordinator that loses a fifth of its packets keeps its seat, at a p99 of 700 ms. Loss is not part of the cost.

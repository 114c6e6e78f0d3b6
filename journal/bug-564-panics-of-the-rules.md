# 564. A panic of a game's rules ended the peers

**How it showed.** A panic in `act` aborted three peers of five. One in `advance`, after a saved action, did so again at every start.

## Where to catch it

One wrapper goes round the three traits (`game/src/guard`). Clippy's `missing_trait_methods` keeps it whole. The question was what a cell's method gives back after a panic.

| option | why not, or why |
| --- | --- |
| A `Result` from each call | Some twenty callers would change, and so would each new one. |
| Poison the cell, and return empty bytes | An empty `view` or `private` reaches a player before anything looks at the poison. An empty `save` at a lone voter is signed, and replaces its log. |
| **Unwind to the replica** | No false value ever exists. A path that nobody has covered ends the peer as before, and stores nothing wrong. |

Questions about bytes, such as `inspect`, have a harmless answer, and get it. So does a watcher's view, which is dropped and fetched anew.
The guard needs a thread-local flag, since the shell's panic hook aborts and must know whose panic it has. That is the one exception in `tidy.rs`.

## Refusing an action

| option | why not, or why |
| --- | --- |
| Each replica refuses what panics | A mended program would apply it, and diverge. |
| Log a later entry that voids it | A mended coordinator may have called it saved by then, and a buggy successor would void a saved action. |
| **Try it out before it is proposed** | The log has an `Abort` with the player's signature, and never the action. It needs no new command. |

So an action that panics only at a follower, or at a replay, is saved, and that replica halts.
An entry at which another call panics is proposed all the same. If the coordinator halted alone, its group would remove it, and then each successor in turn, and would shrink for nothing.

**Cost.** The trial uses the state that drafts come from, so a cell that sends drafts applies nothing more than it did. One that sends none, because its only player coordinates or its load is heavy, now applies each entry
a second time on its coordinator, signatures included. That was not measured. A guarded call is one more virtual call and two thread-local writes.

**A stream.** Each panic spoils the trial's state, and the next takes a replay from the checkpoint. A cell bears ten a second, after a burst of ten. Beyond that, only players whose own action panicked in the last 2 s are told to wait.
A crowd logs trivial actions unsigned, and a refusal needs the signature. So such an action is dropped, and its player's next copy keeps its signature.

## What the tests showed

- With all three voters halted, `status` said that they had lost their copies, and advised `refound`. Halted voters now give the cause `bug`.
- A `load` that panicked raised `unreadable` as well, since a checkpoint that was due halted the replica a second time.

**Tests.** `examples/marbles/tests/bugs.rs` in the simulator, for twelve calls, and `peers::a_bug_in_the_rules_ends_no_peer_…` on processes.

**Left.** Endless loops, stack overflows and panics of a client's `Dialect` are not contained.

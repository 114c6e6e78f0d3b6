# 306. An action that was asked for on one island was done to the next

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** `act remove 1`, asked on a stale view while a crossing was under way, destroyed building 1 of the destination. So could a retry of a request that had been refused unsent.

**Cause.** An action was bound to a cell only at a departure, and only if it had been sent there.

**Fix.** It is bound when it is first taken, even if it is refused at once, to where a client could take the avatar to be (`player/islands.rs`). A retry whose first try is forgotten is refused if its id is from before the last crossing. `act` also names the cell when it walks for an action and repeats it.

**Cost.** Such a forgotten retry is refused even if the avatar has come back. Bindings do not outlast a restart of the peer, as PROTOCOL.md says.

**Test.** The stories in `overtaken.rs`. The third passed before too, and guards against binding too much.

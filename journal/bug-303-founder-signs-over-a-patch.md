# A founder who was just back signed over a deputy's patch

**Found by** a tester, which is a model, in a check of upgrades and patches.

**How it showed.** She ran `appoint` after 20 s offline. The deputy's building left the catalog, with three saved items in it.

**Cause.** An order replaces all before it, and "one of my cells has a coordinator" stood in for knowing the last one.

**Fix.** The signer reads the root's order, and the root commits the next only on top of that one (`peer/signing.rs`, `coordinator/switch.rs`). The comparison is made by the coordinator before it proposes, so logs replay as before.
A new coordinator may have an order in its log that it has not applied, so it compares only after an entry of its own.

A release cannot be committed that way: the root's old voters are replaced only once the order has spread. So the root commits a lock, on which no deputy signs, and the release follows the lock.
A coordinator of protocol 22 drops the new request, but answers one for a snapshot. Then only the founder signs, and waits until a snapshot shows her order. Among real peers of that release each order took 2 to 3 s.

**Cost.** An order takes three commits of the root. While the root is frozen, or has yet to switch to a release, only a takeover can be ordered. Deputies wait while the root's coordinator is old. Two new kinds of message.

**Test.** `order_races::a_founder_who_is_just_back_…`. It failed before the fix. The tester's script and its control hold on real processes.

**Left.** A signer that runs the old program compares with nobody. A takeover in a world whose root does not answer may undo an order that no peer in reach has.

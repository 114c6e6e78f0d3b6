# 336. A busy cell of under 32 players was handed round, and saved next to nothing

**Found by** a tester of clients' records (a model), on real processes.

**How it showed.** Twelve players on 1.5 Mbit/s each wrote 1,500 bytes a second. The cell changed hands every second or two, and nine actions in ten ended `unknown`.

**Cause.** Nothing bounded the sum of a few players' actions. And a strained coordinator handed the cell on, in two places, though the load would follow it.

**Fix.** Once a queue has stood for a second, the log is held to half of the uplink, and the rest is refused at once (`coordinator/rationing.rs`).
A cell that is itself the load moves only to a voter with much more to spare (`would_strain_any`, which both places ask).

**Failed attempts.**
- Refusing only while the queue was over 250 ms kept it there. The coordinator then counted as backed up, players doubted it, and many actions still ended `unknown`.
- Giving short actions twice the slack was not enough: in `costs::nobody_waits_for_long_writings_…` a line of chat was not saved. Each player may now always have one short action waiting.
- I first put a retry that stayed `unknown` down to the coordinator's silence while it is backed up. The trace showed `NotYet`: a refused writing had been charged to its player's allowance.

**Cost.** A rationed cell uses half of its line: 7 of those 12 writings a second are saved, where the line alone would carry 15.

**Tests.** The four in `busy_cells`, each of which failed before the fix.

# 223. A former member pushed the true log out, or left no room for it

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** Four junk appends each cost a copy. The fifth time none was made, the false image was taken all the same, and a saved action was lost. Two keys that sent images by turns
pushed the true copy out.

**Cause.** As in bugs 10, 173 and 176: the list of logs set aside was guarded against one teller, and a stranger was obeyed whether or not there was room.

**Fix.** One rule, in `host/orphans/aside.rs`. A log is *held* unless one of its own members has said at first hand that it is past. A held log was not pushed out, and without room
the stranger was not obeyed. A copy is made only if the message changed the log, and anew whenever anybody else has changed it since.

No bounded list can tell a run of true strangers from a run of liars, and a peer must not be shut out of a cell for ever. So a hold lapses after a week, but never the oldest.

**Tests.** In `forgeries::`, `entries_that_are_turned_down_…` and `two_keys_that_take_turns_…`, and `aside::tests`.

**Cost.** A date on disk and a flag on the wire. The refusal shut honest regulars out, and bug 245 has taken it back: a held log may now be pushed out, though never the oldest.

**Limit.** A liar that dismisses nobody still keeps its false cell in place, with the true log beneath it, unless the old voters refute it (bug 243). And see the cost of bug 245.
Referrals cannot say which copies to push out first, since a liar in a small world is offered one like anybody else. But each of the earlier lies that she needs now raises `forged`, if the voters meet before the next.

# 364. An undone expulsion still barred `refound`

**Found by** a tester, which is a model, on the real program.

**How it showed.** A player whom a stolen key had expelled played again after `recovery use --stolen`, but was told that his key was expelled.

**Cause.** The successor's loader read the stored expulsions without the staff.

**Fix.** The one loader of [310](bug-310-successor-forgets-orders.md).

**Tests.** `inheritance::a_key_that_a_thief_had_expelled_can_found_a_successor`.

**Cost.** None.

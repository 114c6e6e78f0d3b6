# Bug 117: a `peek` was older than the `audit` before it

**Found by** a tester of the clients, on real processes, attacking the fix of bug 58.

**How it showed.** With no fault, in 8 to 18 tries of 100.

**Cause.** An audit has a view, but did not count as shown.

**Fix.** It does.

**Test.** `views::a_peek_shows_no_less_than_the_audit_before_it`.

**Cost.** None. An audit does not wait for the record to be written.

**Attacked.** A second tester found it again where a loss had once been accepted, since an audit named no era. Its answer now carries the epoch
(`views::nor_in_a_cell_in_which_a_loss_was_once_accepted` (gone since `ef464858`)).

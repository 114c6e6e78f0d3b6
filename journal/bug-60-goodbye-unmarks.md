# Bug 60: a goodbye unmarked a stale view

**Found by** the review at `ac880b5`.

**How it showed.** A subscriber to a cell without a majority was told that its view was current when its peer said goodbye.

**Cause.** `Viewers::serve` took having nothing to show for having nothing stale.

**Fix.** With nothing to show, the view is marked.

**Test.** `views::a_goodbye_does_not_unmark_a_stale_view`.

**Cost.** None.

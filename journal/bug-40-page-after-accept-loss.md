# Bug 40: after `--accept-loss` an open page waited for ever

**Found by** the review at `ac880b5`.

**How it showed.** The page said that it was looking for the avatar, in a healthy cell, over reloads too.

**Cause.** It keeps `seen` in its tab. The peer rightly showed it nothing older, but had only `joining` to say. Had the cell reached that
version again, a `resume` would have spliced two histories.

**Fix.** A current view that is behind what a client has seen proves a set-back. The client is told `set_back`, and is never resumed. The
page says so, and forgets what it has seen on the reload that it asks for.

**Test.** `views::a_client_that_has_seen_more_than_the_cell_has_…`, and "an island that was set back says so" in `web/test/page.test.ts`.

**Cost.** One more reason in `waiting`.

# Bug 58: `peek` went backward

**Found by** the review at `ac880b5`.

**How it showed.** With no fault, a `peek` showed an earlier version than the events that the client had just been sent. A mailbox could
lose a letter between two peeks.

**Cause.** Any voter answered, and nothing compared the answer with what had been shown. Letters do not raise the version, so two mailboxes
could not be compared at all.

**Fix.** A glimpse from afar says how many proposals led to it. One that is behind in that or in its version is dropped, and the coordinator
is asked. What has been shown yields only to a later era, which means an accepted loss.

**Test.** `views::a_peek_shows_no_less_…` and `views::a_mailbox_that_has_shown_a_letter_…`. The second passes even if proposals are not compared, so
`views::nor_when_only_a_host_that_missed_the_letter_is_in_reach` was added, which was seen to fail then.

**Cost.** A round trip more when a follower lags, and an `error` when only laggards are in reach. A stale `look` is likewise never older
than a `peek`. The wire changed.

# Bug 5: a confirmed letter arrived twice, or never

**Found by** the review at `ac880b5`.

**How it showed.** After eight letters from a clock that was a day fast, the next was confirmed and dropped at once. A letter that was
posted again after `forget` came back.

**Cause.** `Mailboxes::file` kept the eight with the greatest `sent`, and knew a repeat only by what it still held. Two letters with the
same words in the same millisecond were also one.

**Fix.** A mailbox keeps the last eight to arrive. Each letter leaves a receipt (`rules/src/receipts.rs`) that outlasts eviction and `forget`.
Receipts beyond the bounds are blurred into a few spans of dates: a letter outside them is certainly new, and one inside is answered
`letter_too_old`, never confirmed. The page and the command line give each letter a `nonce`. The page counts as unread what it has not shown, and
no longer what has a later date.

**Tests.** In `rules/tests/game/mail.rs`: `a_mailbox_keeps_the_last_letters_to_arrive_…`, `a_letter_that_was_thrown_away_…`,
`after_any_number_from_a_fast_clock_…` and `the_receipts_of_forgotten_friends_…`. The first replaces a test that demanded the same mailbox for any
order of arrival, which is the bug itself.

**Cost.** About 14 bytes a letter in the cell's state, and under 2 MB in the fullest cell. The rules changed. After 256 letters to one friend, a clock
that runs through the dates of the older ones again has its letters turned away.

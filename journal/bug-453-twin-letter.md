# 453. The twin of a letter that was read let unread ones be pushed out

**Found by** a tester (a model), on real processes.

**How it showed.** A letter had the date and text of one that was read, and another nonce. Four confirmed letters before it were then pushed out unread.

**Cause.** A read mark named a letter by its writer and contents, and stands for all before it. The twin inherited the mark.

**Fix.** The mailbox's receipts tell which letters repeat a date, and such a letter's hash now includes its receipt. The reader has no receipts, so a host appends the hashes to its answer, in that case only.
Each entry of `shown` names one letter, the first with that date.

**Cost.** Such a letter that was read from a host of the last release counts as unread until it is read from a newer one.

**Test.** `post::the_twin_of_a_letter_that_was_read_is_unread_until_it_is_shown`, and the story after it.

**What is left.** A client names letters by date. One that goes on naming a date after that letter has gone, as the page does, names the twin. That takes an id for each letter in the client's protocol.
`post::a_date_that_is_named_again_does_not_stand_for_a_letter_that_came_since` is expected to fail. By reading, a twin whose own receipt has been blurred, as by 256 later calling cards, also has its plain hash again.

## Under rules 19

A letter whose date the thread has had gets another id, which clients see in `ids` and the page names. Under any rules, a date stands for such a letter only while the first of that date is kept too. So under rules 18 the page may fail to mark one, and nothing is lost. `post::a_date_that_is_named_again_does_not_stand_for_a_letter_that_came_since` now passes under both.

# 454. A letter is refused though all eight before it were read

**Found by** a tester (a model), on real processes. It came with the fix of 324, and is **open**.

**How it showed.** `mailbox_full`, until the reader looked again. The letters had been read under the last release, or the coordinator who marked them for an old reader had left, or the world had been founded anew.

**Cause.** The only record of reading is a postmark. The last release left none, a successor has none, and a cell forgets them. A coordinator's can be found only with its whole key, which the cell has while it is a member.

**Why it is open.** To take a missing mark for "read" would lose unread letters again, whereas a refusal loses nothing and is told to the writer. A mark under a key that all coordinators know could be signed by the writer too.
The mend is a read count in each thread of the mailbox, which takes later rules.

**Test.** `post::letters_that_were_read_make_room_though_the_cell_has_no_mark_of_it` (gone since `a9a2e5e3`) is expected to fail. It loses the mark by 1,100 later posts, and not in one of the tester's three ways.

## Under rules 19

The mailbox counts each thread's read and unread letters, and the rules refuse a ninth. So no mark lapses, the coordinator judges nothing, a refusal is logged, and a successor has the counts with the letters.
Nobody recorded what was read before. Such letters stay until they are shown, and take none of the writer's eight places, so a thread can hold sixteen for a while.
Under rules 18 that cannot be had: a ninth letter pushes one out, so without a record a coordinator must either refuse it or risk a loss.

Tests: `post::letters_that_were_read_make_room_however_much_mail_has_come_since`, and the random histories of `mail::a_letter_stays_until_it_is_shown_…`.

# 454. A letter is refused though all eight before it were read

**Found by** a tester (a model), on real processes. It came with the fix of 324, and is **open**.

**How it showed.** `mailbox_full`, until the reader looked again. The letters had been read under the last release, or the coordinator who marked them for an old reader had left, or the world had been founded anew.

**Cause.** The only record of reading is a postmark. The last release left none, a successor has none, and a cell forgets them. A coordinator's can be found only with its whole key, which the cell has while it is a member.

**Why it is open.** To take a missing mark for "read" would lose unread letters again, whereas a refusal loses nothing and is told to the writer. A mark under a key that all coordinators know could be signed by the writer too.
The mend is a read count in each thread of the mailbox, which takes later rules.

**Test.** `post::letters_that_were_read_make_room_though_the_cell_has_no_mark_of_it` is expected to fail. It loses the mark by 1,100 later posts, and not in one of the tester's three ways.

# 222. One key without a seat ended islands on every host, through "given up"

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A guest seated each of three friends in a false group, so that the true replica was set aside, and then said that the false one was given up. The true one was never
taken up. A false root of a later era did the same to cells that she never named.

**Cause.** A log that was given up hid all beneath it, whoever had said so. And a birth was disowned for good on the word of an ancestor that a stranger had filled.

**Fix.** The rule of bug 223. A member gives up no held log in which it had no seat, and that log is taken up at once. A log whose birth is disowned is held, and taken up when its
parent has a coordinator and shows the birth. A peer that has itself followed a stranger into a later era tells no old fellow that its history was given up (see bug 246).

**Tests.** In `forgeries::`, `a_false_group_that_says_it_was_given_up_…` and `cells_that_a_false_root_has_disowned_…`.

**Cost.** After a true loss, an older log that the teller never shared runs again as an orphan.

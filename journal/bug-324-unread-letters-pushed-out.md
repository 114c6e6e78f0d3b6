# 324. Letters were deleted unread

**Found by** a tester of the page (a model).

**How it showed.** Of ten letters to a friend whose window was closed, the first two were gone, and nobody was told.

**Cause.** A mailbox keeps the last eight from each friend, and did not know what had been read.

**Fix.** The rules had to stay as they are, so the coordinator refuses, with `mailbox_full`, a letter that would push out one that has no *read mark*. That is mail which no game can read. Every release logs it alike, and it leaves only its postmark.
The reader's peer posts one for what a `peek` of the mailbox has shown. The page and the command line fetch with the new `mailbox` request, and name what they have displayed. For a reader of the last release the coordinator posts the marks.
Letters from one writer to one reader are judged one at a time, each by the applied state.

**Cost.** An entry for each letter of a burst, and one for each mark. A cell forgets a mark after 512 to 1,024 later posts, and a writer whose eight letters were read is then refused until the reader looks again.
A refusal is not in the log, so a second copy that is on its way can still be saved if the reader makes room just then. A coordinator of the last release refuses nothing.

**Test.** The stories in `unread.rs`, `letters::a_ninth_letter_is_refused_until_the_reader_has_printed_the_others`, and "a letter counts as shown only once its window has been opened" for the page.

**Scenes that changed.** The script of bug 5, and the audit's `letters_from_wrong_clocks`, posted a ninth letter after eight unread ones, which is now refused. The audit's trial reads the mailbox first, and checks the same as before.

**Expected to fail:** `mail::no_unread_letter_is_pushed_out_by_those_that_an_earlier_release_has_logged`.
It gives a cell ten letters unjudged, as a coordinator of 0.1.0 logs them. Rules 18 lose two, and rules 19 none. That program itself is not run.

# Bug 116: a subscriber's `peek` went backward across a crash

**Found by** a tester of the clients, on real processes, attacking the fixes of bugs 57 and 58.

**How it showed.** The page's mailbox lost a letter when its peer restarted among laggards.

**Cause.** A subscriber's answers were not written down first, since it can say what it has `seen`. But that cannot speak of a mailbox.

**Fix.** Every `peek` waits for the record.

**Test.** `views::a_subscribers_mailbox_does_not_go_back_across_a_crash`.

**Cost.** A write for each `peek` that shows something new. If events of that very cell arrive meanwhile, the answer goes out before them, and a crash within
that one write can still lose the record.

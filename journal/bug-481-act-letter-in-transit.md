# 481. `act letter` failed while a crossing waited

**Found by** a tester (a model), on real processes.

**How it showed.** It exited 3, though both mailboxes ran.

**Cause.** It gave up if its look did.

**Fix.** It asks for the island and the mailbox at once. A friend who is in the mailbox is written to if the look fails or takes five seconds.

**Cost.** A namesake on an island that is so slow to show goes unnoticed.

**Test.** `letters::a_friend_is_written_to_…`.

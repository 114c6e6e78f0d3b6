# Bug 118: `act letter` did not know a friend whose letter had just been confirmed

**Found by** a tester of the clients, on real processes, attacking the fix of bug 62.

**How it showed.** With no fault it exited 1, "no such other player", in about 40% of tries within a second of that letter.

**Cause.** The name was sought in a mailbox that any voter had given, and a follower of an idle cell hears of a commit a second or two late.

**Fix.** A peer asks the coordinator first for its own mailbox. If that cell has no majority, the command says so and gives no verdict.

**Test.** `views::a_mailbox_shows_a_letter_as_soon_as_it_is_confirmed`.

**Cost.** A coordinator answers the peeks of all whose post it takes.

**Attacked.** A second tester found it again when the mailbox had changed its coordinator. For two seconds a follower's answer now only leads to the coordinator that it names,
so a mailbox whose coordinator is out of reach comes two or three seconds later. The test has that case too.

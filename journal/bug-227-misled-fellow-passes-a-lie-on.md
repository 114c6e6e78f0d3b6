# 227. A fellow that a stranger had misled overwrote the others' logs

**Found by** a developer, by reading, while mending bug 223.

**Seen.** In a story, a former member gave a false log to the one friend who had missed the last saved action. That friend kept a copy, was elected, and sent the false log on as a
fellow. The next friend took it and kept nothing.

**Cause.** A copy was made only against a sender outside the roster. Likewise a misled member's `Removed` counted.

**Fix.** While a peer holds a log on a stranger's word, what it says to that log's members is marked as secondhand. They take no dismissal from it, and copy their log aside before it
gives them an image or a change of roster.

**Test.** `forgeries::a_fellow_that_a_stranger_has_misled_neither_dismisses_the_others_nor_overwrites_their_logs`.

**Cost.** Two more kinds of anchor on the wire. A member whom only such fellows dismiss stays an orphan until its group is found.

**Limit.** A member that already had a copy in its seat made no second one for a secondhand word: see bug 242.

# 289. `invites --json` passed a part for the whole

**Found by** a tester of bug 53's last fix.

**Seen.** With two of three peers paused it listed two of three invites, and succeeded without a word.

**Cause.** It returned before the line that the text form adds.

**Fix.** It prints the array, then says that there may be more, and exits with 1.

**Test.** `invitations::a_list_of_invites_in_json_says_that_there_may_be_more`, on processes.

**Cost.** A script that can do with a part must allow for that exit code.

# 238. A cell that was not handed back with its parent could not be reached, and `status` showed nothing

**Found by** a tester, on real processes.

**How it showed.** Ann put a backup back. Bo handed her a parent's later log, and left before its children. She accepted the loss. Each crossing to such a child was refused, and nothing said why.

**Cause.** The parent has the birth, so the child is rightly not born again: Bo has its saved actions. But `status` knew only of the player's own cell, and of those that the peer hosts.

**Fix.** It also tells of the cell that the last crossing could not reach, if a hosted parent that has been through a loss has it as born. It waits for `former_voters`: the friends who are away.

**Test.** `partial_losses::a_child_that_was_not_handed_back_with_its_parent_says_whom_it_waits_for` (gone since `ef464858`).

**Cost.** None. The peer cannot tell which friend has the cell, so it names all who are away.

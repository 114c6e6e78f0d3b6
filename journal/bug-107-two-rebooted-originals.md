# Bug 107: the originals of a pair asked nobody after a reboot

**Found by** a tester of the operator's tools, on real processes, while attacking the fix of [bug 2](bug-02-original-of-a-moved-folder.md).

**How it showed.** Both voters' folders were moved and played in. Both originals were started after a reboot, confirmed each other, and forked every cell, with a friend online who had the later log.

**Cause.** Only a disk with a mark waited for a poll. One without was a witness for the other of a settled pair at once, so it was checked less strictly.

**Fix.** Either of a settled pair is no witness until its peer has polled, with or without a mark (`Group::await_poll`). Nothing is committed without it, so no poll can contradict a current disk.

**Test.** `old_folders::the_originals_of_both_of_two_voters_ask_their_friends_after_a_reboot_too`.

**Cost.** When both of a pair have rebooted, they open up to two seconds later, and some seconds more if somebody whom they remember is silent. With nobody in reach who knows better, L6 stands.

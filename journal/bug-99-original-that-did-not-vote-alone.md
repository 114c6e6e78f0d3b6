# Bug 99: the original of a moved folder still forked the world, with the friend online

**Found by** a tester of the operator's tools, on real processes, while attacking the fix of [bug 2](bug-02-original-of-a-moved-folder.md).

**How it showed.** Ann said goodbye and moved her folder. The copy became the only voter, and saved five lines alone. The original was started after a reboot, took the friend's log, found
itself the only voter in it, and opened. The five lines were gone.

**Cause.** `on_fetched` asked whether the member had been alone *before* it took the log. After that no poll can show anything, and which of two disks has the later life is a draw.

**Fix.** A disk that lacks a committed entry which could not have been committed without it is old, by whichever roster (`Roster::has_needed`).

**Test.** `old_folders::the_original_of_a_disk_that_was_cloned_before_it_voted_alone_waits_too`.

**Cost.** None.

# 214. `look` went backward after a full disk and a crash

**Found by** a tester of the clients, on real processes.

**How it showed.** With her disk full, a player's `look` gave version 159. All were killed, she started first, and it gave version 11.

**Cause.** The fix of [bug 57](bug-57-look-after-a-crash.md) holds an answer until the disk knows how far it goes, but let it go after two seconds anyway.

**Fix.** Such an answer becomes an error that names the disk, after four seconds. A right answer comes first.

**Test.** `views::nor_does_one_after_a_full_disk_and_a_crash`, and `disks::a_player_whose_disk_is_full_acts_…` among the process tests.

**Cost.** While the disk is full or stalled, `look`, `letters` and the page's neighbours and mailbox show nothing new, and `act letter` cannot find its friend. The page and `act` subscribe, so play goes on.

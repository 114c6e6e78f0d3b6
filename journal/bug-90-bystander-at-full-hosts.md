# 90. At `--max-disk`, everybody waited behind a writing that most hosts ignored

**Found by** the outside audit, which saw a wait of 10 s now and then. The review listed it as a suspect. In the simulator a line of chat waited 21 s.

**Cause.** A host at its brim ignores bulk, and an entry that a majority ignores holds up all that follow. The coordinator is to refuse such actions, and had five ways of missing one:

- writings under 2 KB were never refused, yet filled the disks, and two of them in one entry were ignored;
- a member's word on its room did not count what was still queued for it, and each new word undid the countdown;
- a new coordinator had heard from nobody;
- nor had the coordinator of a cell that had no players until a moment ago;
- a voter that was down said nothing, and so counted as having room.

**Fix.** The coordinator and its followers go by one measure, `cost` in `peer/src/host/limits.rs`, so an entry without a costly action is never ignored. A member tells its
room to every voter, also when an epoch begins and when an empty cell gets an entry. What is on its way is taken off, and only voters who are up count.

**Tests.** `costs::nobody_waits_for_long_writings_that_full_hosts_have_no_room_for`, and the three `nor_for_…` after it.

**Cost.** A host with under 64 MB of room for each busy cell sends a few bytes a second to eight voters, where it sent them to one.

**Left.** A cell that needs a voter who has fallen behind, and has no room to catch up, still waits (L16).

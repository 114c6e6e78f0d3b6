# 1360, 1361. Halted voters were removed in turn, and erased their logs

**Found by** testers (models), on real peers with Marbles' planted bugs.

**How it showed.** `audit`, and in a crowd `view`, is called only by a coordinator. A panic there halted one coordinator after another, and each successor removed the one before. Nine voters became two, and the loss of
one of those froze the cell for good (1360). Where all had halted, the first to install a mended program was told that the copies were lost, and to `refound` (1361).

**Cause.** A halted member said `Vacant`, as a wiped disk does. One word stood for two things.

**Fix.** A member halts *for a copy* (it has diverged, or cannot be read) or *for a program* (the game has panicked). The second says `Halted`. It counts for nothing in elections and roll calls, as before,
but it holds its seat while its peer runs, so nobody is recruited for it and nobody removes it. The others know what the cell lacks, so any member's `status` names the bug.

| option | why not, or why |
| --- | --- |
| Demote it, and keep its log | The logs stay, but nine voters still become two. |
| Recruit first, and remove it then | The halt walks through the world, with a copy of the cell at each step. |
| Recruit, and keep it too | Ten voters with one halted can spare no more than nine with one halted. |
| **Leave the group as it is** | Any majority that is mended resumes the cell. |

One case needs more. With three voters of whom one has halted, a second could not hand on its vote as it quit. So a halted voter is demoted, with its log, when the group has a majority only through those who are leaving.

No model was changed: this only proposes fewer of the changes that the models allow.

**Cost.** A voter that halts alone, since it runs another program than the rest, is no longer replaced. Its group can spare one voter fewer until that peer updates or leaves.

**Tests,** in `examples/marbles/tests/bugs.rs`: `voters_that_halt_in_turn_…`, `the_first_to_install_a_mended_program_…` and `a_halted_voter_keeps_its_log_…`.
The first passed without the fix at first. In the simulator the repeated request reached each successor before it had removed anybody. Now the asker restarts, and so asks only once each time.

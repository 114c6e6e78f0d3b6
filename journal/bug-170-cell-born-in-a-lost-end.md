# Bug 170: a cell that was born in a lost end came back beside the history that went on

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Ann, the only voter, sailed to a new cell after her backup, put the backup back and accepted the loss. When Bo returned she took her seat in that cell
back from him, and ended up carrying one item twice. If she had entered the cell anew, Bo's longer log of it made her current folder `outdated`.

**Cause.** Only the replicas on the old disk begin a later era. Every newborn began in era 0, so nothing told its two births apart.

**Fix.** A birth is part of the parent's history.
- The parent records the era of the entry that committed the birth, and every founder's log begins in it. So polls, backups and views tell two births apart.
- A log is of a birth that was given up if an ancestor of a later era does not have its line as born, or has it as born in a later era (`host/given_up.rs`). No seat is
  taken back in such a cell, and no copy of it goes into a new world. Before a loss is accepted no ancestor is of a later era, so a restored folder still gets the cells that were born since.
- Among a few friends, who all host the ancestors, no route leads to such a cell, nobody is recruited into it, and its replicas are set aside. It is born anew when it is needed.

**Tests.** `given_up::a_cell_that_was_born_in_the_lost_end_is_not_taken_back_from_a_friend` (gone since `ef464858`), `a_cell_that_is_born_again_is_not_outdated_by_its_first_birth` (gone since `ef464858`),
`two_voters_who_give_up_an_end_together_give_up_its_births` (gone since `ef464858`), `a_friend_who_runs_the_lost_end_alone_…` and `backup::tests::a_cell_whose_birth_was_given_up_is_in_no_new_world`.

**Cost.** A byte for each child in its parent's state and in the message that wakes a founder, or five after a loss.

**What is left.** In a larger world, such a cell stays in use if it has a majority without the one who gave it up: most peers do not host its parent, and a second birth would
fork it. A copy of it counts once somebody has entered it from the later era.

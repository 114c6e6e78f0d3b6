# 287. Old disks vouched for each other in seats that they had only prepared

**Found by** one tester in the code, and shown by another on real processes. It is a child of [bug 3](bug-03-old-folders-vouch-for-each-other.md).

**How it showed.** Two of three founders were backed up between a cell's `Prepare` and its `Wake`, and then saved a writing in it. Both backups were put back, and known to be old.
The third, who had slept, repeated `Wake`. The two filled their seats again and confirmed each other, and **the writing was gone.**

**Cause.** A prepared seat kept only whether its disk was proven. So the replica began as after a mere reboot, and counted as a witness.

**Fix.** The seat keeps what is known against its disk, and hands that to the replica. A poll that finds the disk old marks these seats too, and `vouch --not-a-copy` clears one that is only known to be a copy (`host/seats.rs`).
At first `--accept-loss` cleared them too. A tester lost the writing again that way, after a word that no cell had taken.

**Test.** `births::old_disks_do_not_vouch_for_each_other_in_seats_that_they_had_only_prepared`, and `nor_after_a_word_that_no_cell_took`. The parts for the poll and for `--not-a-copy` have none of their own.

**Cost.** The seat's record has changed. A cell waits for an owner's word if most of its founders have moved their folders during its birth, even if they have accepted a loss before it wakes.

**Open.** `vouch --not-a-copy` clears a seat whatever the replicas make of that word. With two backups restored on new machines, a tester lost the writing in 5 runs of 5 though the word was refused, and in none of 5 without it.
Removing `Seats::take_owners_word` should mend it, and owners would then repeat the word once the cell wakes. That is not done, and there is no expected failure.

**Not shown.** By reading, a log that was set aside and is taken up in mid-run also begins as after a reboot. Nobody has built a scene in which that does harm.

**Since then.** `vouch --not-a-copy` is gone, and with it the part that was open: see [successor worlds](successor-worlds.md).

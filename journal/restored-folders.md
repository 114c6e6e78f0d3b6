# Restored folders: a lone voter has nobody to ask

**The problem.** Three friends leave, and the last copies the stopped folder. They play again. The copy is put back after a
reboot, and saves actions at once, with the other two online. The restart rule asks a majority of the *other* voters, and of none it needed
none. Even a mark that proved the folder old did not stop it. The documents excluded "an old disk from a group of one" as a corner, but
the last one out always holds one. On real processes ten of eleven new tests failed: eight saved a second history, and two never caught up.

Waiting for the owner after every reboot would be safe, and nobody would put up with it. So we need evidence, from witnesses that fail in different ways.

## The witnesses, and what we dropped

These were settled by argument and by tests, since none of them is a matter of speed.

**A counter outside the folder.** It is written after each commit, and synced once in a run: a second fsync for each commit would be in every action's way. It may lag, so
it only ever shows a folder to be old. It belongs to the key and the world, not to the path, so a copy that ran elsewhere on the machine counts.
- *Raising it at every start* was the first design. But an owner who tries a backup, is warned, and puts the newest folder back would find that one called
  old. So it moves only once a replica has been confirmed.
- *Letting an equal counter clear the folder* fails when the whole home directory is restored.

**The files.** Each start makes an *anchor* file, and the first commit records its inode and change time.
- *The log's inode* survives a copy over the old files.
- *The log's change time* moves with a torn write, so every power cut would need the owner.
- *One anchor, rewritten at each start,* disagrees with the log if the power fails between the two. So each has a new name, and the old one goes afterwards.
- A folder that is *renamed back* has its anchor intact. Only the directory's change time shows it, by differing from its modification time, and the next new file
  wipes that out. `doctor` made such a file to time the disk, and now makes it in `chunks/`.

All that this needs of the system is in the `os` crate.

**A poll of everybody remembered.** The question is "my log of this cell ends here: do you know of more?". A current lone voter cannot be contradicted.
- *Asking only hosts* misses the usual case, in which friends who said goodbye have erased their replicas. So a peer notes how far its last 256 had got.
- *Having peers remember each other's counters* needs a message whenever the counter moves, and is always a little late. A log's index is exact and free.
- The poll repeats while a replica waits. A host that is ahead calls back, so an old copy catches up through the ordinary restart rule, or gives up its replica and is recruited.

## Three become two

The other half of the exclusion. A coordinator can commit a removal, and an action behind it, with the voter that is leaving. If it then comes back old, the one
other voter lacks that action and confirms it all the same (`a_copy_is_not_confirmed_by_one_other_voter_…`). Distrusting every pair would make
each restore in a world of two wait for its owner. So a new pair commits one change that changes nothing, `Settle`, and only until then counts as too few.
It takes the place of the empty entry that had to come between two changes anyway. The model check holds with both guards, and fails without either.

## The owner's word

`--not-a-copy` is refused once a later copy is known. That alone would make a backup useless just when it is needed, after the real disk has died. So there
is `--accept-loss`, which says what it does. Founding a new world from the copy would be cleaner, and should replace it.

At first that word overruled every answer to the poll, even a friend's who was hosting the later history at that moment. On real processes, with the
friends paused for the two seconds in which it was given, it forked nine cells. Such an answer now voids it, and the folder catches up.

## What it costs, and what is left

- A rebooted lone voter opens after five to six seconds if a remembered friend is offline, and after one round trip if all answer.
- A lone voter whose folder was moved, or given another owner or mode, asks for one command after its next reboot.
- A snapshot from before the first friend joined remembers nobody, and opens before any can call.
- With the counter lost, three restores leave no trace on the files: see [GUARANTEES.md](../docs/GUARANTEES.md).

## Other hardware on Windows

A folder there now records the machine's id from the firmware's SMBIOS tables, by `GetSystemFirmwareTable`, as it does on macOS. Network cards, which Linux goes by, were dropped by argument: Windows also lists cards that a cloned disk only remembers.
`MachineGuid` is in the registry, and is cloned with it. The tests in `os/src/windows/firmware.rs` pass under Wine. No real Windows machine has run it, and a virtual machine that is cloned with its id still passes.

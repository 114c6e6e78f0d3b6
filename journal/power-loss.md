# Power loss on real machines

**The problem.** Killing a process loses no write, so a peer that never synced would pass the audit. The lab drops
unsynced writes, but by our own model of a disk. We wanted the real binary on a real file system.

**The result.** In the first 21 cuts under load, 50,560 actions were acknowledged and **none is missing**. With fsync turned off,
one cut lost 1,271 of 4,692, and the checker said so.

## The set-up

Commit `54be25f` on 13 virtual machines of two cores, with one peer and one of the audit's players on each. Nine were at
one site and four at another, 40 ms away there and back. A world had 36 cells, three of them busy. Together the players
saved about 200 actions a second on fast disks and 100 on slow ones, with writes, trades and crossings mixed as
in the audit. The network was tunnelled and the processors differed, so take the times as rough.

A cut kills every program on the machine, and drops all that was written to the data folder's ext4 without fsync. It
is done from outside the peer, and is not a pulled plug: no block is half written, no drive's cache is involved, and any
fsync saves all creates and renames. So **a missing fsync of a directory would not show here.** Nor does the machine
reboot, so we removed the marks before each restart. Once in each world we left them, after a cut of all machines.

The player dies with its peer. It writes each entry of its record through to a disk that the cut spares, and when it
comes back it says what it had seen and retries what was in doubt. At the end every cell is audited and every logbook
read. An acknowledged action is *missing* if its cell ends before its version, or anybody saw another event there.

## The numbers

| world | cuts | machines cut | acknowledged | cut off in flight | missing |
| --- | --- | --- | --- | --- | --- |
| Fast disks: an acknowledgment takes 3-5 ms | 11 | 81 | 28,272 | 197 | **0** |
| Slow disks, of 40 or 100 operations a second: 120-510 ms | 10 | 80 | 22,288 | 1,311 | **0** |
| Fast disks, fsync does nothing | 1 | 13 | 4,692 | 30 | **1,271** |

"Cut off in flight" counts requests whose connection ended first, which players also do on purpose now and then.
In the first two worlds no history forked, no client went backward, no retry applied twice, and no item or avatar was
duplicated or lost. In the third, all of those checks failed.

Seconds until a player had saved a new action, for the slowest player in the worst cut of each kind. Those who kept
their power count from the cut. The victims count from their own restart, mostly 4 to 7 s later.

| cut | times, fast + slow | others, fast | others, slow | victims, fast | victims, slow |
| --- | --- | --- | --- | --- | --- |
| The coordinator of a busy cell | 2 + 2 | 0.8 | 1.7 | 0.1 | 2.8 |
| Another machine: we aimed at a coordinator that had handed over | 1 + 0 | 0.6 | | 0.2 | |
| Four: a minority of any whole group | 2 + 2 | 0.1, and once 6.7 (below) | 1.8 | 2.8 | 3.9 |
| Nine: a majority of any whole group | 2 + 2 | 7.1 | 10.2 | 3.4 | 5.9 |
| All thirteen | 3 + 3 | | | 3.6 | 4.7 |
| All thirteen, marks left in place | 1 + 1 | | | 2.7 | 4.5 |

After a cut of nine the others wait for the restart, as promise 4 says. "At once" means that the machines' records end
within 0.5 s of each other, and mostly within 0.2 s.

## What else it found

1. **A recruit's copy can hang.** In the first world, twelve peers joined a busy cell that had one voter. Five recruits
   then made no progress with it for 28 to 45 s, the first 12 with no fault, and each finished only after it had itself
   been restarted. So the cell had four voters when we cut "a minority", three of them among the victims, and it froze
   until they were back: the 6.7 s above. Nothing was lost, but four copies are not the nine that we promise.
2. **Repair was slow on slow disks,** for a reason that we have not found. Two busy cells still had eight voters when the second world ended, 27 s after its
   last cut.
3. **176 of 13,696 scenes came without their mural's bytes.** PROTOCOL.md allows that, and the audit's
   `chunks_are_what_was_stored` does not, so `merge.py` exited with 1 on both sound worlds. It reported nothing else.

## Again, on `da229cf`

The same machines and players, after the changes to rosters and images. One world had six cuts on fast disks and then five on disks of 100
operations a second: one machine, four (twice), five (twice), nine (twice) and all thirteen (four times). **31,773 actions were acknowledged and none is
missing,** and every other check that the record could exercise held. After a cut of all, the slowest player had saved again 4.3 s after its restart.

The same cuts on `4a344d7`: **30,401 acknowledged and none missing,** no other violation, and 4.3 s again.

## To repeat it

On each machine, with its own number `N`. `RECORDS` must outlast the cut, so with real plugs put it on a network share
that is mounted `sync`.

```sh
play() { python3 audit/machine.py --dir FOLDER --records RECORDS play --number N -- "$@" & }

play driftmoor new --cells 36 --listen ADDR    # the first machine; then `driftmoor invite --dir FOLDER`
play driftmoor join INVITE --listen ADDR       # the others. Each prints the cells that it coordinates

rm -f /dev/shm/driftmoor-*.mark                # after each cut, if it did not reboot the machine
play driftmoor run

kill -USR1 $!                                  # at the end, everywhere; wait for "stopped playing"
python3 audit/machine.py --dir FOLDER --records RECORDS read-back    # then on any one machine
python3 audit/merge.py ALL_RECORDS             # lists the cuts, counts what is missing, checks every promise
```

To see it fail, start a fresh world with `play env LD_PRELOAD=$PWD/nosync.so driftmoor ...`. Run `sync` once everybody
has joined, so that the keys survive, and cut all machines some seconds later.

```sh
echo 'int fsync(int f) { return 0; } int fdatasync(int f) { return 0; }' | cc -shared -fPIC -x c - -o nosync.so
```

# 1304 and 1362. One cell that could not be replayed stopped a whole backup

**Found by** testers, which are models, on real processes.

**How it showed.** While a bug halted one cell, `backup` wrote nothing (1362). A peer that was too old for a release called its sound folder damaged (1304).

**Cause.** Every copy is replayed, and any failure was one error for the whole command.

**Fix.** A copy is cut short before the entry at which the rules panic. A backup file also keeps the rest, for a mended release, and a restore with the same bug asks for `--partial`. Any other failure is first compared with the folder's order.

**Left.** A folder of backups keeps only the part before the panic. A cell whose checkpoint itself makes the rules panic still stops the command.

**Cost.** One more replay of each copy.

**Tests.** The marbles' `a_halted_yard_stops_no_backup_…`. 1304 was checked only by its tester's script.

# 422. A backup from a damaged folder replaced the one that had a ban

**Found by** a tester, which is a model, on the real program.

**How it showed.** The log lost the sector with a ban. The next backup replaced the good file, and the banned player played in a successor made of it.

**Cause.** Only cells and chunks were compared with the earlier file. The peer's own records were the folder's alone.

**Fix.** They are merged, by the loader that a start and a successor use. Of any other record the folder's is kept, or else the earlier file's. Every lineage is kept. The file does not grow by being replaced.

**Test.** `a_backup_keeps_the_bans_of_the_file_that_it_replaces`, in `node/tests/processes/losses.rs`.

**Cost.** A backup checks the signatures of the bans and expulsions.

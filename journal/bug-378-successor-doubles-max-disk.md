# 378. After `refound`, a folder stayed over its `--max-disk`

**Found by** a tester, which is a model, on the real program.

**How it showed.** A folder of 26 MB took over 50 MB under a limit of 40, and `doctor` found nothing.

**Cause.** Every chunk was written again, and `ancestors/` was left out of the count.

**Fix.** The successor's chunks are hard links to the old world's. `ancestors/` counts, each shared chunk once. `refound` refuses if the two would not fit, and near the limit
`status` and `doctor` name what may be deleted.

**Test.** `limits::a_successor_and_its_ancestor_keep_to_the_disk_limit_together`, which failed before.

**Cost.** A follower shares no chunks, so he has less room to host until he deletes the old world and restarts. The same goes for a folder that an earlier release moved to a successor.

**Left.** A shared chunk that the successor drops counts again only from the next start. The command does not know a limit that only the running peer was given.

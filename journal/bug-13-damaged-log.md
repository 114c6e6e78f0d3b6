# Bug 13: one flipped bit ended a world of one or two

**Found by** the review at `ac880b5`.

**How it showed.** One of two voters had a bit flip in its log. It started empty, and the other, which had everything, was frozen for good. `new --from` refused the
damaged folder. A backup restored to one of two likewise froze each cell that was born since.

**Causes.** A peer without its replica was never a member again, and two voters cannot replace either. And nothing ever read past the first damage.

**Fix.**
- *The seat is taken back* (`group/src/reclaim.rs`). A peer that is called for a seat that it does not have asks for the caller's log, and gets it if it is one of at most two
  voters. The replica counts as a disk that is known to be old, so it votes only once the restart rule has confirmed it. One of two needs just the other. A lone voter
  takes the best of its friends' logs, and then needs `vouch --accept-loss`. Such a voter is given the cell's chunks without a lineage, which it may have lost too.
- *The log is salvaged* (`store/src/log/salvage.rs`). Every sound frame is read. The peer keeps its lineage and its contacts from it. `new --from` takes each cell's last readable
  checkpoint and the entries that are sure to follow, beside `copies/`, and says how many bytes were unreadable and how many entries of which cells are gone. `doctor` gives the two commands.
- *Nothing is destroyed.* The chunks that only the damaged log names are kept (see [bug 112](bug-112-damage-under-a-disk-limit.md)), and a second damaged log no longer replaces the first.

No replica is run from a log with holes: a hole may hide a vote or a change of the roster. `backup` still refuses a damaged log.

**Tests.** `old_folders::either_of_two_voters_gets_every_cell_back_from_the_other_with_an_old_or_empty_disk`,
`backups::a_lone_voters_world_is_founded_anew_from_its_damaged_log_…`, and `one_flipped_bit_costs_at_most_its_own_commit_…`. The model is `models/src/restart/lost.rs`, and it found
[bug 79](bug-79-one-voter-becomes-two.md).

**Cost.** One more kind of message. If the damage is in the last write of a cell, that write is lost without a trace, and the report can only say that this may be so. Damage to the
snapshot of a compacted log costs the cells that have been idle since, which then come from `copies/`.

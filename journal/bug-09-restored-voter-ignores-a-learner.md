# Bug 9: a restored lone voter never took its friend's log

**Found by** the review at `ac880b5`.

**How it showed.** The only voter came back from a backup. Its friend was online with every saved action, but had no vote. The voter never asked for that
log, and the friend's answer to each poll voided `--accept-loss`.

**Cause.** An unconfirmed member asked only voters. And a cell that was born after the backup had no replica to ask with.

**Fix.** One of at most two voters whose disk is in doubt asks the learners too, and takes the best log. Cells born since are taken back as in
[bug 13](bug-13-damaged-log.md). It still waits for `vouch --accept-loss`: a lone voter confirms an action before any learner has it, so nothing shows that
the friend's log is whole. The word then gives up only what no friend online has. A lone voter that takes a later committed entry from anybody counts as an old
copy from then on, since no poll could show that any more.

**Test.** `old_folders::a_lone_voter_with_an_old_or_empty_disk_takes_every_cell_back_from_a_friend_without_a_vote`.

**Cost.** None but a few messages while a replica waits.

# Bug 136: a second loss from one backup could begin an earlier era than the first

**Found by** a tester, on real processes.

**How it showed.** Ann put the same backup back twice, and accepted the loss each time. When Bo came with the first loss's history, some of her running cells
became unconfirmed and answered nothing, or took over that history's era.

**Cause.** An era was the disk's own plus a random number, and the backup knew nothing of the first loss. In half of the cells the second era was the lower.
Bo's position then passed for one further on in her own history, so his epochs and lives were taken.
`Snapshot::not_given_up`, `player/shown.rs` and the poll (bug [135](bug-135-given-up-history-outdates.md)) also take the greater era for the later.

**Fix.** An era is numbered by the second in which the loss was accepted. It is drawn as before only if that date is not beyond the disk's era, or is absurd.

**Test.** `given_up::each_loss_from_one_backup_begins_a_later_era_than_the_last`.

**Cost.** Epochs have 16 digits after a loss. The order of two losses rests on the wall clock, since nothing else links two runs of one backup:
if the clock reads earlier at the second than it did at the first, the second still passes for the earlier.
`given_up::a_second_loss_begins_a_later_era_though_the_clock_has_been_put_back` shows that, and is expected to fail.

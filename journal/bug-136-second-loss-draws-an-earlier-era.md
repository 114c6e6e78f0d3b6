# Bug 136: a second loss from one backup could begin an earlier era than the first

**Found by** a tester, on real processes.

**How it showed.** Ann put the same backup back twice, and accepted the loss each time. When Bo came with the first loss's history, some of her running cells
became unconfirmed and answered nothing, or took over that history's era.

**Cause.** An era was the disk's own plus a random number, and the backup knew nothing of the first loss. In half of the cells the second era was the lower.
Bo's position then passed for one further on in her own history, so his epochs and lives were taken.
`Snapshot::not_given_up`, `player/shown.rs` and the poll (bug [135](bug-135-given-up-history-outdates.md)) also take the greater era for the later.

**Fix.** An era is numbered by the second in which the loss was accepted. That alone failed when the clock had been put back, so it also comes after every era that
anything else has seen. The rollback counter, which is outside the folder, keeps up with the eras that its machine has taken part in. And whoever answers the poll names
the latest era that it knows. If the date is not beyond all those, or is absurd, the era is drawn at random above them.

**Tests.** `given_up::each_loss_from_one_backup_begins_a_later_era_than_the_last` (gone since `ef464858`), `a_second_loss_begins_a_later_era_though_the_clock_has_been_put_back` (gone since `ef464858`) and
`a_loss_that_is_accepted_beside_a_friend_begins_a_later_era_than_the_friend_knows` (gone since `ef464858`).

**Cost.** Epochs have 16 digits after a loss. The poll has one more kind of answer.

**What is left** [cannot be mended](unavoidable.md#a-second-loss-with-no-witness-of-the-first): the clock is behind, the counter is gone too, and no friend is in reach.

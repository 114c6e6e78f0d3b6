# 1561 to 1564. Sound folders that were locked for good

**Found by** a tester (a model), on real peers, just after [serials](serials.md). None is a regression, and none loses a save. Only 1563 is mended.

## 1563: a backup was the first to run after a reboot

The backup saved nothing, but left its mark. The newest folder, put back, took that for a later copy's.

**Cause.** A copy spared the mark that it found, but not the lack of one.

**Fix.** A folder that is known to be a copy leaves no mark until it takes part. At its first start its files show that, and later its replicas' stored doubts do.
It opens no old disk: until then the mark and the counter are just as if the copy had never been started, and the copy has voted on nothing.

**Tests.** `guard::tests::a_copy_that_is_the_first_to_run_after_a_reboot_…`, and `updated_pairs::a_folder_is_a_known_copy_…` for the later starts. The simulator's disks do not spare marks, so no story shows the whole scene.

## Open

No mend was built for these. Each that we thought of takes evidence away from a check on old disks.

| bug | how it shows | the mend, and what speaks against it | expected failure |
| --- | --- | --- | --- |
| 1561 | After a stand-in, the first machine meets only a friend who was away, and so has no serial of the second's. | Take the verdict back when that serial comes. [Sittings](bug-433-second-machine-freezes-cells.md#the-sittings-went-out-again) took verdicts back, and lost saves. It needs a model with evidence by cell. | `twins::nor_if_the_first_meets_only_a_friend_…` |
| 1561 | Both folders are from before serials, and so have the id 0. | Draw an id at the update. A snapshot from before the update would then take its own later serials for another folder's. | `twins::nor_if_both_folders_…` |
| 1562 | A backup is confirmed in a shared cell, which raises the counter. The newest folder is then outdated, also where it voted alone. | Let a known copy raise no counter. It does save in the shared cells, and may go on alone there, so the other folder really is old in those. The counter would have to be kept by cell. | `rolled_back_disks::the_newest_folder_opens_its_own_cell_…` |
| 1564 | One key plays a second world at the same path. Its mark makes a copy of the first world's folder. | Name the mark by its world. The update would then miss the mark of the last run, unless it read both names. | `guard::tests::two_worlds_of_one_key_…` |

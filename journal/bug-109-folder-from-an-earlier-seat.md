# Bug 109: a folder from before its peer's present seat froze a world of one or two

**Found by** a tester of the operator's tools, on real processes, while attacking the fixes of bugs [9](bug-09-restored-voter-ignores-a-learner.md) and [13](bug-13-damaged-log.md).

**How it showed.** Bo was backed up, was later given new seats, and then put the backup back. His cells stayed unconfirmed for good and took no `vouch`, though Ann was online with everything.
If he was the only voter in the backup too, `--accept-loss` was taken after 20 s, and gave up what Ann had.

**Cause.** A lost seat was taken back only where the peer had no replica of the cell. His old replica was never given up, since the group still named his peer as a voter, and could not remove him.

**Fix.** The seat is also taken back in the place of a replica that has no coordinator, an earlier roster and nothing that contradicts the caller's history. That replica is set aside, not erased.
The caller must be one of its members, unless the disk is already known to be a copy.

**Tests.** `old_folders::one_of_one_or_two_voters_gets_its_seats_back_with_a_folder_from_before_it_was_given_them` and
`a_lone_voters_folder_from_an_earlier_seat_gives_up_nothing_that_a_friend_online_has` (gone since `ef464858`).

**Cost.** The old replica takes room beside the new one.

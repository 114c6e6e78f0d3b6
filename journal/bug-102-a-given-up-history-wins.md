# Bug 102: `new --from` preferred a history that had been given up

**Found by** a tester of the operator's tools, on real processes. It came with the fix of [bug 13](bug-13-damaged-log.md).

**How it showed.** The only voter's log was damaged. She took the cells back from a friend, accepted the loss and played on. A world made from that folder lacked all the later play, under "Lost: nothing".

**Cause.** `new --from` also reads the logs that were set aside, and took the copy with the highest committed index. That was the damaged log's, until the new history outgrew it.

**Fix.** A copy of an earlier era counts only if the newest copy continues it (`Snapshot::not_given_up`).

**Test.** `backup::tests::a_history_that_was_given_up_loses_to_a_shorter_one_of_a_later_era`.

**Cost.** None.

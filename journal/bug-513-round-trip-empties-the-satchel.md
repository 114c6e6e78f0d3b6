# A successor destroyed what was carried on a round trip

**Found by** a tester, which is a model. Five minutes after a backup Bo sailed to the founder's island and straight back. The successor had none of his six things, and its report did not name him.

**Cause.** Tracing took an arrival's cargo from the older copy, though it had left the newer one again. No cell was emptied, so that was preferred to a set-back of two seconds of play.

**Fix.** Tracing is not preferred if some cargo ends up in no cell, unless no copy that is ahead has sent anybody away: then it was used up there. Only the choice of copies changes.

**Cost.** One more pass over the items. Visits over days in which cargo was used up are set back again if anybody left that cell.

**Test.** `what_was_taken_abroad_and_straight_back_is_kept`, in `peer/src/backup/tests/misfits.rs`, with things that the backup has in her satchel, and on the ground.

## Left

If the newer cell cannot be set back, as after over five minutes of play, the things are still lost, and the report names only the cell. `what_was_taken_abroad_and_back_after_long_play_is_kept` is the expected failure.
The older copy could keep an item that has left the chosen copies as often as it has arrived. A miscount would double it, and it was not tried.

## The first mend missed the tester's scene

The founder's island had been awake since the backup. The cause and the fix are [those of 512](bug-512-half-a-trade.md#the-first-mend-missed-the-testers-scene).
The test is `a_round_trip_loses_nothing_because_the_cell_abroad_was_long_awake_before_it`.

## Since then

Tracing and the limit of five minutes are gone, with the tests of them that this page names: [a successor is one cut](successor-is-one-cut.md).

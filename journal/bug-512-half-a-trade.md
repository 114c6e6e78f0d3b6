# A successor had half of a trade

**Found by** a tester, which is a model. After a backup Bo traded with Cy, and five minutes later sailed to the founder's island. In the successor Bo had both things and Cy none.
It was a regression from the fix of [406](bug-406-long-set-back.md#short-visits-over-days).

**Cause.** Tracing took Bo's cargo from Cy's older satchel, and gave Bo back what he had paid. No cell was emptied, so that was preferred to a set-back of one second of play.

**Fix.** Tracing is not preferred if it takes from the satchel of somebody who stays, or takes from a cell while it gives something back to a traveller, as after a purchase. Only the choice of copies changes.

**Cost.** Short visits over days are set back again after a gift, or after one thing was put down and another picked up. The copies cannot tell those from a trade.

**Test.** `a_trade_before_a_voyage_is_kept_whole_or_not_at_all`, in `peer/src/backup/tests/misfits.rs`. Two drafts passed without the fix: sleep counts only from an entry that is later than the backup. Stalls have no test.

## Left

If the newer cell cannot be set back, as after over five minutes of play, the trade is still split. Before 406 the whole older cell was emptied then, and Cy had nothing either, though the report named him.
`a_trade_before_long_play_abroad_is_kept_whole_or_not_at_all` is the expected failure. By reading, a purchase that was paid with something gathered since the backup looks like taking from a chest, and is not set back.

## The first mend missed the tester's scene

On real processes the trade was still split if the founder stood on her island, and whole if that slept.

**Cause.** The limit of five minutes was counted from the older copy. But a cell keeps all before the first entry that does not fit, so play that would have been kept forbade the set-back.

**Fix.** The limit is checked after those entries are taken.

**Cost.** Those replays are made twice when copies do not fit.

**Test.** `a_trade_is_not_split_because_the_cell_abroad_was_long_awake_before_the_voyage`.

**Left.** By reading, if a checkpoint has replaced the arrival's entry, all play since the older copy still counts.

## Since then

Tracing and the limit of five minutes are gone, with the tests of them that this page names: [a successor is one cut](successor-is-one-cut.md).

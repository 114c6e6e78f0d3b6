# 369. A friend who returned to a sound world was told that its cells were lost

**Found by** a tester (a model), on real processes.

**How it showed.** For half a minute `status` said `lost` and `doctor` advised `refound`, while every cell saved.

**Cause.** All fellows of the old replica had been given new seats, and called their old ones vacant. The replica looked for a later group only after 30 s.

**Fix.** A replica whose group seems lost looks at once, and every 4 s until it is an orphan. One whose group has gone on does not count as `unsettled`.

**Cost.** Up to eight lookups for each such replica.

**Test.** `left_behind::`.

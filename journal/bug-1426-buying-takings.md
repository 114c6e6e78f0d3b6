# 1426. `act buy` picked a stall's takings

**Found by** a tester (a model). A stall had taken a floatstone, and was then stocked with one. `act buy N floatstone driftwood` said that it was not for sale, and `look` offered both.

**Cause.** The command took the first item of that kind in the stall, and `look` listed all as goods.

**Fix.** Goods come before takings, and `look` lists the takings apart.

**Test.** `act::tests::buying_by_kind_passes_over_a_stalls_takings`.

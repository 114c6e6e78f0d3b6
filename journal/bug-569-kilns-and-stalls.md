# 569. A kiln cancelled a finished brick, and a stall would not sell what it priced

**Kiln.** What is ripe is a function of the tick, capped by the inputs inside. A stone stays inside until its brick is collected, so taking it out lowered the cap, and the brick was gone.
Under rules 20 a `take` that would lower what is ripe is refused, with `already_made`. The stone that is being worked on can still be taken.
Handing over the brick in its place was the other choice. It would answer `take` with another item than the one named.

**Stall.** Rules 18 knew takings only by their kind, so nothing of the price's kind was for sale. Rules 19 know them by id, and kept the old condition as well. Rules 20 drop it, and so does the page.
To refuse such a price would not have been enough, since stock can be put in afterwards.

**Tests.** `patches::a_kiln_gives_back_only_the_stones_…`, `homesteads::stock_of_the_prices_own_kind_…`, and the page's "stock of the price's own kind is for sale".
`a_finished_brick_goes_with_its_stone_…` had asserted the old behaviour, and now demands the refusal.

# 390. Stock passed for takings

**Found by** a tester of the page (a model).

**How it showed.** A stall that was stocked with its price's kind announced a sale, and going through the prices emptied it.

**Cause.** Takings were known only by the present price.

**Fix.** Under rules 19 the view lists the items that were paid, until they are taken out. At the upgrade, what a stall holds of its price's kind is presumed paid. The list takes no byte while it is empty (`rules/src/encoding.rs`).

**Cost.** An id in the view for each item that is paid. Rules 18 are as they were.

**Test.** "stock of the price's kind is no takings…" in `web/test/stalls.test.ts`.

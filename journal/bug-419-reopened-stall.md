# 419. Reopening a closed stall sold its takings

**Found by** a tester (a model), in Chromium.

**How it showed.** A stall was closed from the command line and given a new price in the page. The buyer bought his plank back.

**Cause.** That of [390](bug-390-stock-passed-for-takings.md): a closed stall has no price to know its takings by.

**Fix.** Rules 19 sell no item that was paid, at any price. The page shows and collects the takings of a closed stall too.

**Cost.** Takings in a stall that is closed at the upgrade count as stock, since nothing tells them apart.

**Test.** `homesteads::takings_are_what_was_paid_and_are_not_for_sale_at_any_price`, and "a stall that was closed elsewhere…" in `web/test/stalls.test.ts`.

# A follower's old order replaced the successor's

Found by a tester, which is a model.

**How it showed.** A follower who had a higher order than the successor's took a design out of its catalog, and a stored item was lost. With another recovery key, he took no order at all.

**Cause.** Orders and rulings are signed for the tree of invites, not for the world.

**Fix.** A follower brings no order and no staff. His pages from before the founding count by the successor's staff. His own takeover is signed anew through the root.

**Cost.** A takeover reaches a successor that lacks it only with its heir. One who follows by an invite, without the news, brings no bans.

**Test.** `followers::` in the process tests, and `succession::tests::a_later_lift_…`.

**Left.** A takeover is one signature over a whole order of the old world. A bystander can bring it only whole, and under today's rules it would then outrank the successor's orders, which is this bug again.
Only the heir can sign it anew over the successor's terms. A successor could instead check the old order and take just its heir, which was not tried. `losses::a_bystander_brings_a_takeover` is the expected failure.

**That design was read against the code, and not built.** It is no small change:

- `Order::is_genuine` needs the heir's signature on the charter, so a bystander cannot put the heir into the successor's order. That encoding is final, and cells check it. It would take a second kind of order, under new rules.
- A bystander could bring the old order whole where its terms equal the successor's. But that ends the founder's office, and only the heir can sign her bans anew (`rulings_in_place_of`). Those made in the successor would no longer be passed on.

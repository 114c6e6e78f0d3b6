# 377. After any patch, an island sent avatars home from 4,400 on

**Found by** a tester (a model), on real processes.

**How it showed.** With 4,429 avatars on an island and one word of the catalog changed, each arrival sent two away.

**Cause.** An item that a patch adds takes more bytes, so any order lowered the limit. With rules 19 every new world has an order.

**Fix.** On the second platform the lower limit holds only while the cell's avatars, on average, may be larger than any can be without a patch.

**Cost.** Above 4,400 avatars, each arrival counts their items.

**Test.** `lodging::an_order_leaves_room_for_as_many_unless_they_are_larger`.

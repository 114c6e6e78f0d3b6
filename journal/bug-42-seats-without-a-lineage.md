# 42. A withdrawn invite was enough to get seats and plant cells

**Found by** the review at `ac880b5`.

**Seen.** Among three friends, a peer that had been turned away recruited them into a cell that it had made in a world of its own.

**Cause.** In a tiny world `Routes::screen` let any invitation through, and `Message::needs` asked nothing of one. Its wildcards asked nothing
of several other kinds either. And `drain_links` put anybody who spoke into a small world's routing table.

**Fix.** `Message::needs` names every kind, and a lint forbids a wildcard there. A canvass needs a lineage, all of a
candidate's answers need admission, and comparisons need admission or membership. Open invitations and offers on credit are for the admitted.
The table takes only the admitted, and a caller's testimony no longer has a cell born.

**Tests.** `outsiders::a_caller_is_not_counted_among_a_few_friends_and_seats_none_of_them`. `peer::gate_tests` makes one message of every kind
from the format, and lists those that get through from a caller, an expelled peer and a guest without a seat.

**Cost.** A lineage, of some 200 bytes a link, goes ahead of the first canvass or transfer between two peers. A group of none but the expelled
waits two lookups before a peer without a replica takes its seat.

# 51. Expulsions of nobody filled every uplink and disk

**Found by** the review at `ac880b5`. A guest signed ten a second, each with 12 KB of lineage. Every peer pushed each to eight others, and wrote the whole set again.

**Cause.** The set was bounded by count and not by size, and nothing paced what news cost.

**Fix.** An expulsion weighs its length, and the set holds 1 MB. Pushing, comparing and writing each have a rate. The order in which expulsions are dropped, turned round, is the order in which
they are passed on, so a flood holds up only itself. That order now also tells apart the guests of one invite.

**Tests.** `expulsions::a_flood_of_expulsions_fills_no_uplink_or_disk_and_holds_up_no_true_one`, in which a peer sends about 300 kbit/s. `long_lineages_take_no_more_room_…` and
`a_guest_of_a_shared_invite_does_not_push_out_what_a_fellow_guest_signed` in `env/expulsions.rs`.

**Cost.** Fewer than 1,024 expulsions fitted if their lineages were long, until [bug 252](bug-252-fewer-expulsions-were-kept.md). During a flood, what a peer hears may wait half a minute to be written. What it signs is written at once.

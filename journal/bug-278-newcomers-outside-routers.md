# 278. Newcomers stay outside a world whose remaining members are all behind routers

**Found by** the swarm, at seed 2000684.

**How it showed.** "cell 0 has only 4 voters that run with its data", though more peers ran and some were open. There is no rendezvous.

**The cause.** All five open members quit at 6 s, and newcomers came from 17 s on. The first invite named just those five, so `best_contacts` passed over nobody.
But two open peers that had been turned away still ran, and the members' routers still let them in. Later invites, which the lab wrote, named them. They told the newcomers of the members, each
with a go-between that had left, and a lookup calls a hidden peer by that way alone. An admitted peer in their place would have told the members of the newcomers. These are in nobody's table, so nobody asked them.

**The fix.** A lookup repeats a slow query to a hidden peer through the peer that named it. It does so only if the namer is not known to be admitted, the table holds under 32 peers, and a lookup for a cell has
found no host, nor any since. The namer gains nothing: it forwards unread, and could always have named itself as the go-between.

The shrunk scenario is another case. It has no peers that were turned away, and so no way in at all: see [279](bug-279-four-voters-among-thirty.md).

**Tests.** `routers::a_newcomer_reaches_hidden_members_through_a_peer_that_was_turned_away`, and the seed in `newcomers_get_in_and_fill_the_seats_of_a_world_behind_routers`. Both fail without the fix.

**The cost.** One forwarded handshake for each such query. No format changes.

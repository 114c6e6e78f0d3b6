# Bug 19: three voters among fourteen

**Found by** the review at `ac880b5`.

**How it showed.** A founder with a spare machine, and twelve friends who came by one invite, had three voters in every group, two of them in the
founder's house. A power cut there stopped the world. Among five, a newcomer by a second invite took two friends' votes before it had copied the cell,
so that the founder alone was indispensable. A chain of invites gave three voters too.

**The cause.** `placement/minority.rs` withheld a branch's votes as soon as two peers outside it were online, whether or not they had a seat, and down to
three voters. It was made for one guest with thirty peers, but friends who share an invite look exactly the same.

**The fix.** Votes are never withheld below five serving voters, and only the group's own members are counted: a vote is taken only once every
outsider that is counted has one. So a branch is held to a minority from three outsiders on, and with fewer the group has nine voters and `status` warns.
The table of peers that had refused seats went too, since a peer without a seat no longer counts.

**The cost.** A guest with many peers now has the majority while only two others are online, and can freeze the world by quitting. No rule
can prevent both that and this bug, since nothing tells the two worlds apart.

**The tests,** in `stories/guests.rs`: `friends_who_came_by_one_invite_play_on_when_the_founders_house_goes_dark`,
`a_newcomer_by_another_invite_costs_nobody_a_vote` and `a_chain_of_invites_leaves_every_group_able_to_spare_any_two`. All three failed before.

# Raising the rules to 19

A world without an order stays under rules 18, so that the last release can play in it. A new world begins with order 0, which names rules 19.
So for the first time every new world has an order, and two costs of orders became everybody's.

- Any order lowered how many avatars an island keeps: [377](bug-377-lodging-after-a-patch.md).
- Each rank that a peer was told cost its sender 250 ms of a 3 s allowance, though an equal rank gets no answer. The trace of a story showed a newcomer's messages being dropped as a flood. A rank that is not behind is now free.

On real processes, a world that `1e4cb48e` had founded stayed under rules 18 through a patch, an appointment and an invite by the updated founder, with old peers playing.
After `patch --release` an old peer was told to update, and then had its things. The old program refused a new world's invite, and named both rules.

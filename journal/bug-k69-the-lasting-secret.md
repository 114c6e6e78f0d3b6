# K69. The world's secret never changes

**Found by** a review of what a caller can do. **Not mended,** and no code was tried. Most of it is an open bug.

**What no design can do.** A former member keeps the addresses that it knew. And a newcomer with an old invite must reach some peer before anybody can tell it that the invite is no good, so whoever has such a text finds at least that peer.

**Not covered.**

- Learning all addresses. A member could pass an application on, so that a caller needs no lookups.
- Erasing or poisoning the DHT's record. Members could write under a key that invites lack and that changes after an expulsion. Those who were away would then need another way to learn it.
- Aiming dials at third parties, and making cells commit entries. Both are paced, and neither has to be open to callers.

**Test.** `unguarded::a_caller_whose_invite_is_no_good_learns_no_address` is expected to fail. It shows the first of those.

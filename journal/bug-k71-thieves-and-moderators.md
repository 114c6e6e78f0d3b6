# K71. A thief of the founder's key, and the limits of moderation

**Found by** [the design of moderation](moderation.md). **Not mended.** Most of it is an open bug.

**Why no design without a server can protect a newcomer at first.** One who has met only the thief sees a world in which the key was never stolen. Whatever the founder could have shown it in that world, the thief can.

**Not covered.**

- That it is misled for good. A world that named its recovery key at its founding would leave the thief nothing to name.
- The thief's long invites. The new founder could list the old key's true invites, and void all others.
- That whoever is above a moderator can expel it. Standing could exempt the staff, as bans do.
- That a hundred keys on probation fill the inbox. It could keep room for each branch.
- That writing, painting and renaming have no limit. They could be paced as chat is.

**Test.** `unguarded::a_moderator_cannot_be_expelled_by_the_player_who_invited_it` is expected to fail. No test shows the other items as failures.

**Tried, and not kept.** Standing ignored an expulsion that passes a moderator, unless the founder had signed it. The test passed, but a guest whom the moderator had expelled was admitted again: the set drops that expulsion as moot.
Sparing only the moderator's own key passed too, and kept that guest out. But its other guests were still expelled, and `expel` still reported success.
By reading, released peers would disagree on who is out, so it needs a gate on rules 19, and the order would bring back moderators who were expelled before. That was not built, and may still be a way.

# Bug 171: a friend who returned with a history that was given up never played again

**Found by** a tester, on real processes.

**How it showed.** Ann accepted a loss while Bo was away. He came back to `forked` alarms and could not play. His `waiting` said `unknown`, and a restart changed nothing.

**Causes.** His replicas were kept for ever, though their groups could save nothing without the seat that Ann had given up. His player remembered crossings that had
been given up too, and took every true answer for an old one. And only the player's own check was ever reported as `two_histories`.

**Fix.**
- Two replicas that find a fork compare eras. The earlier is set aside, on the word of a voter that its group cannot do without, and its peer is recruited afresh.
  A group that could go on without that voter is kept as before, since it may save actions of its own.
- The avatar's place is remembered with its era. An answer from a later era replaces it at a start, and stops a running player whom it contradicts, with `two_histories`.
- A stalled cell that has a `forked` alarm and no other cause waits with `two_histories`. The advice says what to do if a restart does not help.

**Tests.** `given_up::a_friend_who_stayed_up_is_told_of_two_histories_and_plays_after_a_restart` (gone since `ef464858`), `a_friend_who_may_yet_go_on_with_a_third_…`, and those of
[bug 170](bug-170-cell-born-in-a-lost-end.md), which end with Bo hosting and playing.

**Cost.** One more kind of message, and an era in the record of the avatar's place. The replicas that are set aside take room beside the new ones. A voter of a group of one or
two can have the others' replicas set aside with a lie, once they have no coordinator. It could stop that cell for good before.

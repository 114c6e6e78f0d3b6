# 431. A letter written between islands renamed its writer

**Found by** a tester (a model), on real processes.

**How it showed.** A friend's mailbox listed the writer as "A drifter", and `act letter Ada` found nobody.

**Cause.** The page took the name from the scene, which has no figure of a player who has departed. `act letter` did the same.

**Fix.** The page remembers the last name that it saw. A page that has seen none, and `act letter`, ask the peer.

**Cost.** None.

**Test.** "a letter that is written between islands…" in `web/test/letters.test.ts`. Asking the peer has no test.

**In a large world** the peer did not follow its own avatar's renames, so it gave an earlier name. It now notes the name in each round of chores in which the avatar is in sight: `post::a_peer_knows_its_avatars_new_name_in_a_large_world_too`. A rename in the last second before a crossing can still be missed.

# 1200. A fenced login went on posting behind a partition

**Found by** a tester (a model), on real processes.

**How it showed.** The old machine's `forget` was `posted` eleven seconds after the new login, and erased a later confirmed letter.

**Cause.** A host's word that it had no majority passed for proof that the cell took no login. Every host on a partition's smaller side says that. So does the source of a crossing whose destination is on the other side.

**Fix.** A post is cleared only by a session reply, which follows an entry that the writer's cell has saved since. The hosts' word and both `InTransit` messages are deleted.

**Cost.** A player who has logged in cannot post while her avatar's cell is frozen, which takes back [456](bug-456-no-post-in-transit.md). The error says that nothing was posted.
No design has both: the old machine and the mailbox see the same whether that cell is frozen or is taking a login out of their reach, unless a login waits for every mailbox.

**Tests.** `post::a_player_who_hears_only_a_minority_of_her_cell_posts_nothing`, and `a_player_whose_crossing_waits_for_a_frozen_destination_posts_nothing_until_…`.

The tester's script has lost its scene, since the friend who writes is on the same side of the same island, and cannot post either. With that friend restarted first, it shows the bug before the fix and holds after it.

**Left.** This does not end 601. There the writer's cell has saved the clearance before the new login, and the post is only slow: [the argument](unavoidable.md#a-post-that-is-under-way-at-a-login) stands.
A run that has yet to log in still posts without asking, as the latest run.

# `refound` skipped a friend whose disk was full

Found by a tester, which is a model.

**How it showed.** The only voter saved 20 writings, and his disk filled. A friend's `refound` said "No friend was in reach" and "Lost: nothing". The successor had none of them.

**Cause.** Whom to ask was decided by `is_online`, which is about who can vote. A peer whose disk has stalled stands as down.

**Fix.** `net/acquaintances.rs` says whom to ask, by the link's health alone. Collecting and the news of a successor use it.

**Cost.** None seen. A peer at its `--max-disk` was not tried.

**Test.** `collections::a_friend_whose_disk_is_full_gives_all_that_he_has_saved`, which failed before.

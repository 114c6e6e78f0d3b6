# 312. `doctor` pointed to the one `refound` that dropped the members

**Found by** a tester, which is a model, on the real program.

**How it showed.** A player joined a frozen world anew with his key, and ran `refound` as `doctor` said. He became the founder, a ban was gone, and nobody could follow.

**Cause.** A lineage that no cell has confirmed is not stored. Without one, `refound` went on as `new --from` does.

**Fix.** It asks the running peer for its lineage, which is the one that its friends accept, so the advice is now right. With no lineage at all it refuses, and says to let a friend found the successor.

**Tests.** `inheritance::a_player_whose_new_invite_a_frozen_world_cannot_confirm_…` and `a_key_with_only_a_friends_backup_…`.

**Cost.** A key with only a friend's backup needs `--partial`.

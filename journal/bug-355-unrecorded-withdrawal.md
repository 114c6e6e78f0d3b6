# 355. A long invite that was called withdrawn went on admitting

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** After its maker's restart, `withdraw` succeeded and a newcomer got in.

**Cause.** The permit waited for its cell in memory only, and an invite that the cell lacked was taken for a withdrawn one.

**Fix.** Such permits are stored until the cell lists them. `withdraw` succeeds only once the cell shows the withdrawal. A pasted long invite is recorded first (`withdraw_long`).

**Cost.** One record, and a request every 10 s while the cell is silent.

**Tests.** `old_invites::a_long_invite_that_is_withdrawn_…` and the one after it. They replace an expected failure that showed the bug. The tester's script holds.

# A ban that had ended counted at each start

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** A member who ran `join` again used up the invite, or waited for approval.

**Cause.** The start judged its own standing while the bans' date was still zero.

**Fix.** The date is set as soon as the bans are loaded.

**Cost.** None.

**Test.** `dismissals::a_member_whose_ban_has_ended_…`. It failed before the fix. The tester's script and its control hold on real processes.

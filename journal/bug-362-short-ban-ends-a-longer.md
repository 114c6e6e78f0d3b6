# One moderator's short ban ended another's ban for good

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** Max, cut off, banned for 20 s a player whom Mo had banned for good. The player came back.

**Cause.** The latest ruling on a key held, whatever its signer knew.

**Fix.** A lift overrules what is dated before it, and of the rest the longest ban holds. A shorter ban on top of a known longer one is refused. A ban for a time carries the date of its signer's last lift, which it replaces. One without that is of the old program and keeps its meaning, so an update brings back no ban that has ended.

**Cost.** A ban for a time takes two rulings. Shortening a ban takes `unban` first.

**Test.** `dismissals::a_ban_for_a_time_shortens_no_other_…`. It failed before the fix. The tester's script and its control hold on real processes.

# Backups and successors dropped a dismissed moderator's bans

Found by a tester, which is a model.

**How it showed.** The founder dismissed a moderator of 1,000 bans, and quit before her copies had spread. A friend still heeded all. His backup had 232, and replaced one with all.

**Cause.** The record of an outgoing signer's pages reached no backup, and an earlier source's pages were refused under the later staff.

**Fix.** While the founder's tally shows that copies are lacking, those pages count from any source, and a follower keeps them. A friend's count only if they are genuine and the player's own sources show that their signer was of the staff.

**Left.** As in the old world, a newcomer gets them only once the founder is back or has been replaced.

**Tests.** `standings::a_dismissed_moderators_bans_…` and `standings::a_follower_goes_on_heeding_them`, which failed before.

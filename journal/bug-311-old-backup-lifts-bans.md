# 311. An old backup lifted a moderator's bans

**Found by** a tester, which is a model, on the real program.

**How it showed.** `refound --from` with a backup from before an appointment dropped that moderator's bans.

**Cause.** The last source's record of the staff won, and pages by anybody else were skipped.

**Fix.** The one loader of [310](bug-310-successor-forgets-orders.md) takes the staff from the order that holds, before it reads any page.

**Tests.** `inheritance::a_friends_old_backup_lifts_no_ban_and_has_neither_her_mutes_nor_the_inbox`.

**Cost.** None.

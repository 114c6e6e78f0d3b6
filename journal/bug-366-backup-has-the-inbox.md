# 366. A stopped peer's backup had the moderators' inbox

**Found by** a tester, which is a model, on the real program.

**How it showed.** The file had a report's words, and who had made it.

**Cause.** Only the copies that a running peer gave were redacted.

**Fix.** Every copy is redacted as it goes into a backup, or to a friend.

**Tests.** `inheritance::a_friends_old_backup_lifts_no_ban_and_has_neither_her_mutes_nor_the_inbox`.

**Cost.** None. Backups that were made earlier still have the inbox.

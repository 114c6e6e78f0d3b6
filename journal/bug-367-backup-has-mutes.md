# 367. A backup handed on its maker's mutes

**Found by** a tester, which is a model, on the real program.

**How it showed.** A friend who founded a successor with it had her mutes as his own.

**Cause.** The list is stored among the bans, and travelled with them.

**Fix.** `succession/records.rs` makes it private: it goes into no backup, and is taken from no source but the heir's own folder.

**Tests.** `inheritance::a_friends_old_backup_lifts_no_ban_and_has_neither_her_mutes_nor_the_inbox`.

**Cost.** A player who has only a key and a backup must mute anew.

# 492. The backup of a player who kept crossing was called partial

**Found by** `backups::a_backup_misses_nothing_…`, in two runs of seven. It came with the fix of 466, and was in no release.

**Cause,** by reading. Crossings keep a peer at the limit of what others will answer, and the backup's new poll for bans was dropped with the rest.

**Fix.** The poll's messages have a reserve of their own.

**Tests.** That one, and `a_player_who_is_deep_in_debt_…`.

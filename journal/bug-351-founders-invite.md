# 351. A flipped bit shut a guest out of the successor that he had founded

**Found by** a tester, which is a model, on the real program.

**How it showed.** With his log damaged he was told that the world had no record of his invite.

**Cause.** A follower's profile kept its invite, and the founder's lost it.

**Fix.** Both keep it. Whether a peer opens its router's port as a founder now goes by the successor's news too, since it went by having no invite. One who founds from only a key and a backup has no invite to keep, so his folder has a spare copy of his lineage and first contacts, in the file `lineage`.

**Failed attempt.** The spare was first written only where there was a profile, which such a founder lacks during his first start.

**Tests.** `inheritance::a_guest_who_has_founded_a_successor_keeps_the_use_of_his_invite_…`, and `…with_only_a_key_and_a_backup_is_let_in_after_losing_his_log`, which failed before.

**Cost.** One small file, written once.

# Undoing a thief's expulsions undid those of others

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** Bo expelled Cy, and a thief expelled Bo. After `--stolen`, Cy played again.

**Cause.** An expulsion was deleted once a higher one covered it, though the first key's can be disowned.

**Fix.** Those that the first key covers are stored apart, and count again when it is disowned. They are in no digest, so peers of protocol 22 compare as before.

**Cost.** At most as many expulsions again, in memory and on disk.

**Test.** `dismissals::undoing_a_thiefs_expulsions_…`, with a restart of all. It failed before the fix. The tester's script and its control hold on real processes.

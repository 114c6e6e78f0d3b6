# A second takeover let the first thief back in

**Found by** a tester, which is a model.

**How it showed.** After a second `recovery use --stolen`, the first key played again.

**Cause.** Its ban was an ordinary ruling of the second key, and went with that.

**Fix.** Every takeover bans the first key anew while the order says that it is stolen.

**Cost.** None.

**Test.** `dismissals::a_stolen_first_key_stays_banned_…`. It failed before the fix. The tester's script and its control hold on real processes.

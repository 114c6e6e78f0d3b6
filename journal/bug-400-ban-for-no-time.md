# A ban for no time said "Banned", and lifted a ban for good

**Found by** a tester, which is a model.

**How it showed.** `ban KEY --for 500ms` or `0s` banned nobody, and ended an earlier ban.

**Cause.** It was signed as a ban that had just ended, and the latest ruling held.

**Fix.** The peer refuses it. See also [362](bug-362-short-ban-ends-a-longer.md).

**Cost.** None.

**Test.** `dismissals::a_ban_for_no_time_is_refused`. It failed before the fix.

# 398. A banned reader was told of silent hosts

**Found by** a tester, which is a model.

**How it showed.** `letters` and `peek` said that the hosts did not answer.

**Cause.** The list of reasons why no host will answer lacked bans.

**Fix.** It is `Admission::is_turned_away`. That costs nothing.

**Test.** `bans::a_banned_reader_is_told_why_at_once`, which fails without the fix.

**The page.** A line that was under way when the ban came stayed pending, since a retry is never refused. The page now stops all retries once its player is shut out, and gives the reason. It refuses later actions itself, at once.
"a line that is under way when a ban is heard of…" failed before, with a scripted peer. On real peers, a line that was typed after the ban was known did come back with the reason before, too.

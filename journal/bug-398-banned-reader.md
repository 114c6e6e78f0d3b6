# 398. A banned reader was told of silent hosts

**Found by** a tester, which is a model.

**How it showed.** `letters` and `peek` said that the hosts did not answer.

**Cause.** The list of reasons why no host will answer lacked bans.

**Fix.** It is `Admission::is_turned_away`. That costs nothing.

**Test.** `bans::a_banned_reader_is_told_why_at_once`, which fails without the fix.

**Left.** The page's chat, which was not tried.

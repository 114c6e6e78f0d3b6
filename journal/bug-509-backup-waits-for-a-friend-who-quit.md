# `backup` waited 90 s for a friend who had quit

Found by a tester, which is a model. The peer had all bans after 11 s, and the command still exited 1.

**Cause.** A friend's answer that he has more never lapsed.

**Fix.** It lapses once he has been offline for 10 s. A signer's poll is as before, since its order would end what only he holds.

**Test.** `backups::a_poll_for_bans_ends_though_a_friend_who_had_more_has_gone`, which failed without the fix.

# 394. The page mishandled mutes

**Found by** a tester, which is a model.

**How it showed.** A muted friend was offered under "Befriend". `driftmoor mute` did not reach an open page.

**Cause.** Whoever was not in the list of friends, from which the muted are hidden, counted as a stranger. The page asked for the mutes only once.

**Fix.** Muted players are not offered. The page asks every two seconds, or every fifteen in a world with over 5,000 bans.

**Cost.** That question, on loopback.

**Test.** "a muted friend is not offered as a stranger", and on real peers "a mute on the command line reaches an open page". Both failed before.

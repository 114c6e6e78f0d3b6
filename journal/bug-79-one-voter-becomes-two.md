# Bug 79: just as one voter became two, the second could confirm a disk that lacked a saved action

**Found by** the model check, while bug 13 was being mended.

**How it showed.** In the model of [taking a seat back](bug-13-damaged-log.md). A lone voter commits a promotion and an action behind it at once, by itself. Its friend hears of the
promotion alone. If the first then comes back with an old or empty disk, the friend confirms it.

**Cause.** Two voters commit nothing without each other, but that holds only for what they commit *as two*. The rule knew that of three who become two, and not of one.

**Fix.** Every new pair is unsettled until it has committed a change. The one who joined is exempt, since the other has everything.

**Tests.** `restarts::a_copy_is_not_confirmed_by_the_other_voter_just_as_one_becomes_two`, and the model's guard `NoLossInNewPair`.

**Cost.** One entry when a second voter is promoted, and a byte in a roster.

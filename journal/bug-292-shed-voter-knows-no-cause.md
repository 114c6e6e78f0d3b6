# 292. A voter that was shed unawares says that a stall has no known cause (open)

**Found by** the outside check, at seed 10460655 among five peers. `e272109` stalls there too.

**How it shows.** Four of five run, one of them rebooted, and some cells are silent until the fifth returns. Two peers rightly ask for the fifth. The other two say `unknown` of those cells, which reads "report a bug".

**Cause.** A change of voters had reached only some. Under the roster without the absent friend, those who run are a [rebooted bare majority](unavoidable.md), which must wait. Those who have the other roster count a sound majority,
and nobody tells them why it elects no one. That is how the story goes, and the check's record fits it. A player's own cell is asked for its account, so that line is right in the story.

**What might mend it.** A replica that knows no cause could ask its fellows, as a player does. That was not tried.

**Test.** `stalls::a_voter_who_was_shed_unawares_is_told_whom_the_others_wait_for` is expected to fail.

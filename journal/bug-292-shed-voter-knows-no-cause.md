# 292. A voter that was shed unawares says that a stall has no known cause

**Found by** the outside check, at seed 10460655 among five peers. `e272109` stalls there too.

**How it shows.** Four of five run, one of them rebooted, and some cells are silent until the fifth returns. Two peers rightly ask for the fifth. The other two say `unknown` of those cells, which reads "report a bug".

**Cause.** A change of voters had reached only some. Under the roster without the absent friend, those who run are a [rebooted bare majority](unavoidable.md), which must wait. Those who have the other roster count a sound majority,
and nobody tells them why it elects no one. That is how the story goes, and the check's record fits it. A player's own cell is asked for its account, so that line is right in the story.

**Fix.** A replica that is overdue and sees no cause asks the members who are online, at most every four seconds, and tells its owner the best account. It never passes that on, and drops it after twenty seconds,
or once somebody whom it misses has come.

We chose asking over telling, since hundreds of frozen cells with a known cause then cost no packet. And it has a message of its own: a player's question also brings a hint, which can change what a replica does.
It has no timer, but asks when a campaign or a `status` wakes it. So the very first `status` may still say `unknown`.

**Test.** `stalls::a_voter_who_was_shed_unawares_is_told_whom_the_others_wait_for`.

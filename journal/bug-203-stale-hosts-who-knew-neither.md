# 203. Hosts that knew neither of a pair keep one of it from its lost seat (open)

**Found by** a developer, who varied the story of [202](bug-202-stale-hosts-and-a-lost-seat.md).

**How it shows.** A large world dwindles to Ann and Bo, and Bo loses his disk. Ten or more are online when he is back. Among them are former voters of a cell from before either had a seat in it, and nobody who has hosted it
since. That cell stays frozen. Nothing is lost or forked.

**The cause.** Bo knows nothing, and hears two accounts: the former voters', whose group lacks its majority, and Ann's alone, of a later roster.

**Why it is open.** That is just what he would hear if the former voters were the true group, and Ann a stranger who wants to pass for their frozen cell. If he believed her he would become her second witness, and a
stranger could have any frozen cell forked. To tell the two apart she would have to prove her roster's descent from theirs, and rosters are not signed. It is the dilemma of [155](bug-155-stale-hosts-outvote-a-lone-voter.md).

**Test.** `lost_seats::so_it_does_though_former_voters_come_back_who_knew_neither` is expected to fail.

# Bug 190: the last forwarder quit before the hidden leavers had handed on

**Found by** the swarm, seed 400865, which excused it for a while.

**How it showed.** Twelve of eighteen quit together, among them every open peer. A hidden leaver still had a vote when the last forwarder went. It lost touch with those who stayed, and left with its vote.

**The cause.** A goodbye lasted for as long as its own votes were needed, and took no account of those who spoke through it.

**The fix.** It also lasts while it has forwarded for a hidden leaver in the last two seconds, within the same bound of 19 s. Probes do not count, or two leavers could keep each other.

**The test.** `votes::the_last_open_peers_forward_until_the_hidden_who_quit_with_them_have_handed_on`.

**The cost.** Such a forwarder outlasts the leaver by two seconds. Those who stay behind symmetric routers still lose each other afterwards, until an open peer comes.

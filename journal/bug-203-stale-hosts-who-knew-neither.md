# 203. Hosts that knew neither of a pair kept one of it from its lost seat

**Found by** a developer, who varied the story of [202](bug-202-stale-hosts-and-a-lost-seat.md).

**How it showed.** A large world dwindles to Ann and Bo, and Bo loses his disk. Ten or more are online when he is back. Among them are former voters of a cell from before either had a seat in it, and nobody who has hosted it
since. That cell stayed frozen. Nothing was lost or forked.

**The cause.** Bo knows nothing, and hears two accounts: the former voters', whose group lacks its majority, and Ann's alone, of a later roster. That is just what he would hear if the former voters were the true group,
and Ann a stranger who wants to pass for their frozen cell. The referrals of [155](bug-155-stale-hosts-outvote-a-lone-voter.md) tell the two apart, but only a coordinator showed them, and Ann cannot be one without Bo.

**The fix** has two parts.

- A member without a coordinator looks for other hosts of its cell every half minute. It now shows its referrals to those that have an earlier roster and are not in its own (`host/referrals.rs`). They check them as before, and are then defunct.
- Ann is defunct too, as soon as Bo's peer has told her that his seat is empty, and no host gave way to a defunct one. Now it does if that one's later roster has at most two voters, whose seats can be taken back (`env/witnesses.rs`).

Nobody then gainsays Ann, and Bo believes her as a lone witness. A stranger gains nothing: it has no referrals, and never had to call itself defunct.

**Test.** `lost_seats::so_it_does_though_former_voters_come_back_who_knew_neither` fails without the fix, and with the first part alone. In 32 variations (eight draws, one to six former voters), every cell recruited within 21 s of Bo's return.

**Cost.** Up to 3.3 KB for each such host and look, until it is defunct. Hosts from before a break in the referrals still hold out: see "What is left" in 155.

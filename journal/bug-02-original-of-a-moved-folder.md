# Bug 2: the original of a moved folder forked every cell

**Found by** the review at `ac880b5`.

**How it showed.** A lone voter's folder was moved and played in. The original was started by mistake on a machine that had not rebooted. It opened
at once, with the friend who had the later history online, and every cell forked.

**Cause.** A mark shows that a folder is as *this machine* left it. It was taken to show that no copy had run *anywhere*. Among three voters that does
no harm, since the others know the copy's later life. A lone voter has no others, and two may both be originals.

**Fix.** A replica that is one of at most two voters does not stand for election until its peer has polled, mark or no mark (`Group::await_poll`). It
stays a member meanwhile, and votes: a fellow voter who stands has polled, or was never away. If anybody knows of a later entry, the mark counts for nothing, and the
replica catches up as any old disk does. `vouch --not-a-copy` now says to delete the original, for the case that [nothing can catch](unavoidable.md).

**Tests.** `old_folders::the_original_of_a_cloned_disk_asks_its_friends_though_its_machine_has_not_rebooted`, and
`the_originals_of_both_of_two_voters_ask_their_friends_too`.

**Cost.** After a crash or a plain restart, a lone voter opens a round trip later, or five to six seconds later if a remembered friend is offline. So do two
voters who restart together.

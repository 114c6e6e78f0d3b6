# 291. A key that moved by an unrecorded long invite is called expelled, and plays on (open)

**Found by** the developer of [bug 53](bug-53-key-admitted-twice.md)'s last fix, and shown by a tester on real processes.

**How it shows.** While most voters are away, Di moves her key to a long invite, goes ahead on it, and leaves. The voters return, and `expel Di` says "Expelled". Di starts again, and plays. A second `expel` finds her.

**Cause.** Only a guest's own peer has the cell record it. Until then its new place is in no list, so the forecast counts as complete.

**What might mend it.** The maker's peer could record the guests that it has met, which would narrow it. That was not tried. Withdrawing the long invite first keeps her out.

**Test.** `forecasts::nor_is_a_key_that_has_moved_to_a_long_invite_which_no_cell_has_recorded` is expected to fail.

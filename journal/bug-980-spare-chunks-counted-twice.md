# 980. A peer at its disk limit never took its seat back

**How it showed.** `limits::one_of_two_voters_that_uses_half_of_its_disk_limit_…` failed in two whole checks of three, and in none of 23 runs by itself.

**Cause.** A peer whose log is damaged still has its chunks, as spares. When a snapshot named those, they were counted once as spares and again as new, so it seemed not to fit and was ignored for ever.
We did not trace how the passing runs get round that.

**Fix.** Only the chunks that must be fetched count as new.

**Test.** Copies of the failed run's folders stayed stuck with the old program, and took the seat with the new one, once each.

**Wrong guess:** that it was [820](backups-of-any-size.md#the-drill), since the friend had sent only 2 MB. Nothing was being copied.

## Read again, and 1020

The fix is sound. The brim counts pinned and spare chunks together, so pinning a spare one adds nothing there.
It was not quite for ever: spares are cut to 35% of the room after 30 s, and go after an hour. So a cell of over 60% of the room waited that hour, and was then fetched anew.

`may_copy` had the same double count (1020). A peer whose group had gone on without it declined a seat in a cell whose chunks it had. It now counts them once at the brim too.
`limits::one_of_two_voters_that_has_lost_its_log…` and `so_does_one_whose_group_has_gone_on_without_it` set both scenes in virtual time. Each fails without its own fix, and only that.

# 406. A successor dropped eight minutes of play

**Found by** a tester, which is a model, on the real program.

**How it showed.** A quiet cell was set back by 481 s, and the report said "a few minutes at most".

**Cause.** The limit was 300 entries or seconds, whichever was fewer, and a quiet cell has fewer entries than seconds.

**Fix.** It is the time from the first entry that is left out to the last, and the report gives it. So a long sleep before that play does not count.

**Tests.** `a_cell_is_set_back_by_five_minutes_of_play_at_most_…`, in `peer/src/backup/tests.rs`.

**Cost.** If a checkpoint has replaced that first entry, the time counts from the older copy's last. Beyond the limit the cells that are behind are emptied instead, so that happens somewhat more often.

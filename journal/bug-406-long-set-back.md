# 406. A successor dropped eight minutes of play

**Found by** a tester, which is a model, on the real program.

**How it showed.** A quiet cell was set back by 481 s, and the report said "a few minutes at most".

**Cause.** The limit was 300 entries or seconds, whichever was fewer, and a quiet cell has fewer entries than seconds.

**Fix.** It is the time for which the cell was awake, and the report gives it. Each gap between entries counts for up to five seconds, after which a cell sleeps. Entries that a checkpoint has replaced have no dates, so after a sleep each counts for five.

**Failed attempts.** Counting all the time since the older copy failed two existing tests, and so did counting from the first entry that is left out. A few short visits then emptied other cells' chests, which is the greater loss.

**Tests.** `a_cell_is_set_back_by_five_minutes_of_play_at_most_…`, in `peer/src/backup/tests.rs`.

**Cost.** Beyond the limit the cells that are behind are emptied instead, so that happens more often: after a long sleep and a checkpoint, from 60 entries and not from 300.

**What is left.** The limit is on play, not on its age. A few short visits can be set back though they were days apart.

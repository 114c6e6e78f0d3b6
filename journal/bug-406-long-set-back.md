# 406. A successor dropped eight minutes of play

**Found by** a tester, which is a model, on the real program.

**How it showed.** A quiet cell was set back by 481 s, and the report said "a few minutes at most".

**Cause.** The limit was 300 entries or seconds, whichever was fewer, and a quiet cell has fewer entries than seconds.

**Fix.** It is the time for which the cell was awake, and the report gives it. Each gap between entries counts for up to five seconds, after which a cell sleeps. Entries that a checkpoint has replaced have no dates, so after a sleep each counts for five.

**Failed attempts.** Counting all the time since the older copy failed two existing tests, and so did counting from the first entry that is left out. A few short visits then emptied other cells' chests, which is the greater loss.

**Tests.** `a_cell_is_set_back_by_five_minutes_of_play_at_most_…`, in `peer/src/backup/tests.rs`.

**Cost.** Beyond the limit the cells that are behind are emptied instead, so that happens more often: after a long sleep and a checkpoint, from 60 entries and not from 300.

## Short visits over days

That limit was on play, not on its age, so a few visits could be set back though they were days apart. Two changes narrow that.

- A cell that is set back takes its logbook, mural, chat and mailboxes from its newest copy (`game::Cell::keep_writings`). None of those travels, so none can be in two places.
- If the log shows each arrival that no copy has sent, and earlier copies have all that it carried, those give up only these items. What an avatar had put down in no copy is in its satchel again. Nothing is emptied then, so the five minutes are counted by the clock.

**Tests.** `a_cell_that_is_set_back_keeps_all_that_was_written_painted_and_said` and `visits_over_days_with_known_cargo_are_all_kept_and_empty_no_cell`, in `peer/src/backup/tests/misfits.rs`. Both failed before.

**Cost.** One more method for a game, with a default. More replays when copies do not fit. An inscription may outlast its building.

## Left

An arrival may carry an item that no earlier copy has, or a checkpoint may have replaced its entry. The platform cannot tell a gathered item from one that was made of what the older copy
still holds. So either that copy is emptied, or what followed the arrival is dropped, and up to five minutes of play is taken for the smaller loss.
A game could say which items need no ingredients. That would narrow it again, and was not tried. `so_it_does_what_was_gathered_days_ago_…` is the expected failure.

## Since then

Tracing and the limit of five minutes are gone, with the tests of them that this page names: [a successor is one cut](successor-is-one-cut.md).

# Bug 27: the copies swamped thin uplinks

**Found by** the review at `ac880b5`.

**How it showed.** Sixteen friends on 2 Mbit/s lines, with no fault: most actions failed or took over 5 s.

**Cause.** Each copy was a `snapshot`: an entry in the cell's log, and then the whole cell from its coordinator, in the class of the views that players wait for. It was asked for again
every second, so a slow answer was sent many times.

**Fix.** Copies have a request of their own. It costs no entry and wakes no cell. The asker sends the hashes of the pieces that it has, and gets the rest (`backup/patch.rs`). Sending the missing
entries would not do, since a cell drops its log when it falls asleep. The answer goes in the lowest class, and is not given while that has a second's backlog. It is asked for again after 3 s, of another voter.

**Test.** `copies::a_copy_is_renewed_for_the_price_of_what_has_changed_and_never_in_a_players_class`.

**Cost.** On a full line the copies fall behind. `driftmoor backup` still fetches whole cells as before, since it must have all that was saved, and its owner waits for it.

# 1322. A patch undid a deputy's, if its writer's peer had restarted

**Found by** a tester (a model), on real processes.

**How it showed.** The founder ran `tables`, a deputy patched, her peer restarted, and her file was taken.

**Cause.** A file did not say which tables it began from. The peer guessed from memory, and took a start for a reading.

**Fix.** `tables` ends with a comment that names the tables, and the peer stores the last sixteen that were read (`peer/seen_tables.rs`). A file that names unknown tables changes nothing.
One without the line is judged by the last reading, or else by the built-in tables. Storing only the last reading would not do: a look at `tables` in another terminal would have passed the old file.

**Cost.** One record, of at most 200 kB. After the update, a file without the line that changes a patched field is refused until `tables` has been run once.

**Tests.** `order_races::so_they_are_after_a_restart_…`.

**A failed attempt.** The line came first at first, which broke a test that edits the start of the text, as a script may.

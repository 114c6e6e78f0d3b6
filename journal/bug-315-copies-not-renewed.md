# 315. Copies were not written while friends travelled

**Found by** a tester, which is a model, on the real program.

**How it showed.** Among thirteen who sailed a dozen times a second, a folder's `copies/` got no write for over a minute.

**Cause.** A round wrote nothing until all its copies fitted each other, and somebody always crossed meanwhile.

**Fix.** A round begins no fetch after five seconds, and writes what it has. It begins at a random cell, so none is always last. The last copies that fitted are kept as before.

Reading that code also showed that the names in `copies/` were never synced, nor a file that was copied for want of links. They are now: after a round that wrote anything, and before earlier copies are removed. No loss from that was seen, and it has no test.

**Tests.** `a_round_of_copying_ends_in_time_though_fetches_are_slow_and_a_backup_goes_on`.

**Cost.** Up to six syncs of directories in a round that writes.

# 29: a key moved, and its votes stayed behind

**Found by** the review at `ac880b5`.

**How it showed.** The last to leave a small world exported her key and joined from a new machine. Her old folder was the only voter, so nobody could play.
If the new machine was already running, the old one's goodbye failed five times in nine.

**Causes.** `key export` did not look at the folder's votes. And a friend has one link to a key, which two machines take from each other every second or so.
The friend's answers to the old machine's goodbye went to the new one.

**Fix.** `key export` refuses if some cell has other members who have no majority without this folder, and says to quit while a friend is online. It does not refuse while the
peer runs beside a friend, since its goodbye is still to come. `--anyway` is for a copy of the key, and for a world that is founded from a backup.
Once a peer has seen a key go back to an earlier boot, it listens only to the machine that says goodbye, for as long as that does (`link/src/twins.rs`).

**Tests.** `a_key_is_not_exported_from_a_folder_that_the_world_waits_for`, `of_two_machines_with_one_key_the_one_that_says_goodbye_is_the_one_that_is_reached`.

**Cost.** The new machine is not heard for up to two seconds after the old one has gone, and what it sent meanwhile is lost. Moving a key to a refounded world needs `--anyway`.

# 1326. An erased name stayed in the inbox and in backups

**Found by** a tester (a model), on real processes.

**How it showed.** After `erase name`, `inbox` and each new backup had the name under which the player had joined.

**Cause.** The platform keeps that name in the inbox and beside the invite, where the game's erasure does not reach.

**Fix.** A game says which intervention erases a name (`Game::erased_name`). That is logged as a new kind of matter, which also clears the cell's own two lists. `erase name` sends it to the inbox's cell, and to the home of each inviter that lists the key.

**Cost.** The command looks through the world's invites, those of 1,000 makers at most, and says if it could not see all.

**Tests.** `moderation::an_erased_name_leaves_the_inbox_and_its_inviters_list`, on processes.

**Left.** The game's button erases only in the avatar's cell.

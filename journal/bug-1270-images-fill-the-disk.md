# 1270. Backups drove a lone voter into `--max-disk`

**Found by** testers, which are models, on real processes.

**How it showed.** The fourth backup of a nearly full world hung its log, and nothing was saved.

**Cause.** Each cut adds an image of every changed cell, and nothing asked for room.

**Fix.** The coordinator of a group of one or two takes up no new number from a backup unless it has room for an image of every cell that it hosts. The backup then takes the logs.

**Cost.** Such a backup is partial, and exits 1, until there is room.

**Left.** A number that another group has taken up still comes with a crossing.

**Tests.** `cuts::a_lone_voter_that_has_no_room_for_images_…`.

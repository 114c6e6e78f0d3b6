# Ordering backups by what they hold

A backup file was compared with the one that it replaced by their cells' histories. A folder of backups had a weaker copy of that guard, and [lost its best backup](bug-1268-1272-order-of-backups.md) in two ways.
Now both use `Trail::continues`: a later copy must agree with an earlier one on how each epoch opened.

A checkpoint lists the last 32 openings, and a busy cell has more elections than that in a day. The full list grows for years, so a folder's images had left it out.

| how to compare across many elections | verdict |
| --- | --- |
| Keep the full list in every image | Up to 900 KB a cell. |
| Record in each manifest which backups it was seen to continue | A new format, and no answer for the backups of earlier releases. |
| Keep only the epochs in which the folder's other backups end | Taken. At most 18 bytes for each cell and backup, in a field that was there already. |

Two backups that share no opening, and of which neither was in the folder when the other was made, are ordered by their tips.

One backup *covers* another if it continues every cell, and lacks no chunk of which the other may have the beginning. Pruning deletes only what a sound backup that stays covers. A restore names every backup that its choice does not cover.

| when the world has gone back | verdict |
| --- | --- |
| Save a partial backup | Images cannot show whether anybody has played since the fork. Every restore from that folder would have to ask. |
| Save nothing, and exit 1 | Taken. A backup file does the same, and a scheduled backup's failure is shown. |

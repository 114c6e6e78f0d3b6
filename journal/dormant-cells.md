# Who owns a dormant cell

A large successor's cells are born from its backup, over hours. Until then they are live data outside any data folder, and every command that moved, pruned or ended something had a way to lose them.

| option | verdict |
| --- | --- |
| Copy the backup into the founder's folder | A founding would take as long as a copy of terabytes, and twice the room. |
| Hard links | A backup belongs on another disk, where there are none. So a second way would be needed, and would be the one in use. |
| A pin beside the backup, and its hash in the founder's folder | Taken. The peer renews the pin at each start, and finds the backup by its hash under any name. |

A pin cannot keep a person from moving the backup. So nothing that cannot be read is taken for lost, but for a chunk that has its full length and the wrong hash, or that the founder has given up with `--partial`.

A parent commits a child's founder once, and that stays so: to commit another would need proof that the first has never run. The keeper instead offers its seat only when it has stored the whole cell. That only delays an offer, so the rules of a birth are as they were.

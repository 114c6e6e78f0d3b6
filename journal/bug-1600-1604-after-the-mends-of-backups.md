# 1600 to 1604. Four gaps in the mends of backups, and slow sails

**Found by** a tester (a model), on real peers. Each showed in two runs of two, and not in its control. The causes are read, not traced. 1602 and 1603 are open, and have no test yet.
f4146539 has all but 1604.

| bug | how it shows | cause and mend |
| --- | --- | --- |
| 1600 | Found a successor on `DATE.cut`, rename that to `founding`, and give it to `run --restore-from`. The old world's next backup deletes the chunks that it has replaced since, and the dormant cells wait for them. | `prune` keeps the chunks of what `Archive::list` returns, which is only `*.cut` and `*.partial`, while [a pin](bug-1546-renamed-backup.md) holds any name. Now no chunk is pruned while a pin matches no listed backup, which also covers one that is moved out for a night. The cost: a pin that is forgotten keeps every chunk. Test: `a_pinned_backup_keeps_its_chunks_…`. |
| 1601 | Delete `driftmoor-backups`. `refound --from` says "neither a backup nor the data folder of a world". | `Archive::is_at` still demanded [the label](bug-1540-damaged-label.md). Now a readable backup does too. Test: `an_archive_is_known_by_its_backups_…`. |
| 1602 | A mural is damaged at every host. An earlier folder of backups has it, and a later one is made without it. `refound --backup-only --from LATER --from EARLIER` says "in no copy". | `new_world` seeks [spares](bug-1543-chunks-of-a-second-backup.md) only for `Dated::bad_chunks`, which leaves out `lacking_chunks`. By reading, every world of over 10,000 cells takes this path. |
| 1604 | A dormant cell's chunk is only in `spare-chunks/`. A second `refound` in that folder fails each time, and loses nothing. | That folder moves to `ancestors/` before the chunks are copied, and `Refounding::succeeds` told only the first source. Now it tells the dormant cells' too. Test: `restored_archives::so_it_is_in_a_second_successor`. It came with 1543's mend, before which the first founding was refused. |
| 1603 | Five friends on loopback. One sails among six known islands, 0.25 s after each outcome. Of 24 sails, 5 take 0.6, 1.0 or 1.6 s, and the rest 10 ms. | Not traced. The delays equal `REQUEST_AGAIN`, `SEND_AGAIN` and their sum, so something is dropped, as by a credit of two a second. It may be the rest of 1397. |

**Leads.** A backup's stand-in for a cell that was born and played on may keep it out of the list of missing cells. `births_wait` may blame a founder who is online, but whom that host has never heard.

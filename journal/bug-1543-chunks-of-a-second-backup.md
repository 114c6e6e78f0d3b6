# 1543. A founding on one backup ignored the chunks of a second

**Found by** a tester, which is a model, on real processes.

**How it showed.** With two `--from` folders, `refound --backup-only` said that no other copy had a damaged chunk. The second had it, and `--partial` lost it.

**Cause.** Only the first source was searched, since a birth could read only the backup and `ancestors/`.

**Fix.** The founding searches every source, and copies what it finds into `spare-chunks/`, which births read too. To remember the other folder's path would have made the world rest on two backups.

**Cost.** Room for those chunks until all cells are born. With a second backup named, a founding reads every chunk of the first, however large.

**Tests.** `restored_archives::a_dormant_cell_is_born_with_a_chunk_that_only_a_second_backup_had_…`.

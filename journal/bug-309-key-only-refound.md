# 309. With only a key and a backup, `refound` asked nobody

**Found by** a tester, which is a model, on the real program.

**How it showed.** After `key import`, the successor lacked what an online friend had, and was founded beside that friend's own.

**Cause.** Asking takes a peer of the old world, and the folder held none.

**Fix.** It makes a throwaway folder from the backup's records, and takes the same steps from there (`node/src/backup/founding.rs`). That peer only visits: it does not log in, and ignores all that concerns groups. So no vote is thrown away with it. Its rollback guard is its own, since the machine may have another folder of the same key.

**Tests.** The two tests `collections::a_key_and_a_backup_…`.

**Cost.** Ten seconds, unless all friends answer sooner.

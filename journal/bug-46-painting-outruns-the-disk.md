# 46. Painting outran the chunk store, and every host's memory grew without end

**Found by** the review at `ac880b5`.

**Seen.** While one player painted, another host's memory went from 16 to 366 MB in under a minute.

**Cause.** A mural is saved at the pace of the log, but then took two fsyncs of its own. A checkpoint waited until no chunk was unwritten, which never
came, so the log and the queue of chunks both grew.

**Fix.** The log can make every chunk again, so only those that a checkpoint lists need the disk. After the first four since a checkpoint, chunks are held in
memory, where they can be read. When a checkpoint is due, those that it does not list are dropped, and it waits as a draft for the rest while the log goes
on (`peer/src/host/sealed.rs`). So a slow disk slows nobody and refuses nothing. Pages cannot be dropped: a replica whose checkpoint is 8 MB overdue for them
takes no more bulk, as if it were full.

**Not taken.** A fixed pace for murals. Any figure is too fast for some disk, and refuses an honest painter on the others.

**Tests.** `costs::painting_does_not_outrun_the_disks_of_all_hosts_or_of_most_or_of_one`.

**Cost.** A mural that is painted over within a second or so may never be readable as a chunk afterwards. Nothing promised that.

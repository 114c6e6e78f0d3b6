# 408. A restored folder was not told of the successor

**Found by** a tester, which is a model, on the real program.

**How it showed.** Within ten minutes of hearing the news, an older copy of the folder found no friend, and founded a rival.

**Cause.** Whoever has heard gets silence, so that it does not count on the teller's vote. Nothing in a first datagram tells a new run from the old.

**Fix.** A peer that knows of no successor sends its friends a reminder, at its start and during `refound`. It is a hash of the world and its key, needs no session, and ends the silence.

**Tests.** `collections::a_folder_that_is_restored_from_before_the_news_is_told_again`.

**Cost.** Three datagrams of 32 bytes to each of up to 40 friends at a start. A successor's peer of an earlier release ignores them.

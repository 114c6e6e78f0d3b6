# 283. `backup` took a running peer for a stopped one

**Found by** a tester, on real processes.

**How it showed.** The peer ran in another network namespace, as in a container, and `backup` outside it. The command said "not running", and exited 0 without an action that had been saved before it began.

**Cause.** Every failure to connect counted as a stopped peer.

**Fix.** If the folder's lock is held, the file is called `PARTIAL` and the command fails. It looks by sharing the lock, and a peer that starts just then waits that out.

**Test.** `backups::a_running_peer_that_cannot_be_reached_is_not_taken_for_stopped` on processes, and `folder::tests::to_look_whether_…`.

**Cost.** A backup of a peer that is just starting or stopping may exit 1.

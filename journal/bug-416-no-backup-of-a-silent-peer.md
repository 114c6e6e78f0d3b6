# 416. No backup could be made of a peer that waited for room

**Found by** a tester, which is a model, on the real program.

**How it showed.** `backup` gave up after 10 s and wrote nothing. So it did for a paused peer.

**Cause.** The port was bound and not served, and a timeout did not count as out of reach.

**Fix.** It does, so the folder is backed up, as PARTIAL and with exit code 1.

**Test.** `a_peer_that_does_not_answer_is_backed_up_from_its_folder`, in `node/tests/processes/losses.rs`.

**Cost.** None. It still waits for the 10 s first.

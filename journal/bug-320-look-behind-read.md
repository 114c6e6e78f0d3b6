# 320. After a crash, `look` was behind what `read` had shown

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** `read` printed chat, the peer was killed, and a stale `look` lacked those lines.

**Cause.** An audit was noted in memory and answered at once.

**Fix.** It waits for the disk, as a `peek` does.

**Cost.** A sync for each audit that shows something new, and an error in its place on a full disk.

**Test.** `shown::after_a_crash_a_look_shows_no_less_than_an_audit_did`.

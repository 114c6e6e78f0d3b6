# 428. Waiting letters were lost at a clean restart

**Found by** a tester (a model), on real processes.

**How it showed.** A letter that was sent during one second of a full disk was gone after a restart. So were all but 525 of 601 letters on a sound disk.

**Cause.** A failed save was not tried again, and the preferences, which hold the outbox, took no more than 256 KiB.

**Fix.** The retry came with the fix of 323. The limit is now 4 MiB, and a tab that reconnects sends its unsaved changes one by one, since together they could be too long for a message. Past the limit a letter says that it is only in its tab.

**Cost.** Each save writes all preferences, and tells them to each tab.

**Test.** The two tests in `http/tabs.rs`. On real peers the last of 601 letters outlasted the restart, but was still on its way 200 s later, on an overloaded machine.

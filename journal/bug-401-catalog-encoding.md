# A catalog in Windows-1252 lost its accents

Found by a tester, which is a model. `patch` took it.

**Cause.** Bytes that are no UTF-8 were replaced.

**Fix.** `patch` refuses such a file. The number's other two parts are [about backups](bug-401-erased-text-in-backups.md).

**Test.** The first assertion on `patch` in `processes/patches.rs`.

# A catalog in Windows-1252 lost its accents

Found by a tester, which is a model. `patch` took it.

**Cause.** Bytes that are no UTF-8 were replaced.

**Fix.** `patch` refuses such a file. The number's other two parts are open, and were not attempted: a backup has erased text, and replaces an earlier release's file.

**Test.** The first assertion on `patch` in `processes/patches.rs`.

# 475. Waiting letters were dropped without a word

**Found by** a tester (a model), on real processes.

**How it showed.** After a key move, or one flipped bit in `preferences.json`, three waiting letters never arrived.

**Cause.** The export did not look at them. A file that could not be read was taken for an empty one.

**Fix.** There is a second copy with a checksum, and either repairs the other at the start. If both fail, the remains are set aside and `doctor` says so. `key export` counts the letters that would stay. The launcher, which retires the folder, refuses the move.

**Cost.** Each change of a preference is written twice.

**Test.** `letters::waiting_letters_…` and `letters::an_export_tells_…`.

**What is left.** Letters do not travel with a key. The command only tells of them.

# 475. Waiting letters were dropped without a word

**Found by** a tester (a model), on real processes.

**How it showed.** After a key move, or one flipped bit in `preferences.json`, three waiting letters never arrived.

**Cause.** The export did not look at them. A file that could not be read was taken for an empty one.

**Fix.** There is a second copy with a checksum, and either repairs the other at the start. If both fail, the remains are set aside and `doctor` says so.

At first `key export` only counted the letters that would stay, and the launcher refused the move. Now they are a second word after the key (`http/luggage.rs`), which `key import` and the launcher put into the new folder.
They are sent only in a world with the same seed, and their nonces make it harmless if the old machine sends them too.

**Cost.** Each change of a preference is written twice. An exported key grows with each waiting letter.

**Test.** `letters::waiting_letters_…` and `letters::a_waiting_letter_moves_with_its_writers_key`, which failed before.

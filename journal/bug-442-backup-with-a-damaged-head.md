# 442. A backup with a damaged head stopped all later ones

**Found by** a tester, which is a model, on the real program.

**How it showed.** With one bit flipped in the first eight bytes, `backup` said that the file was no backup.

**Cause.** It went by those bytes alone.

**Fix.** A file is a backup too if its trailer's hash fits its manifest and a header of a known version. It is then kept as `FILE.damaged`. One that is damaged in both places is still refused.

**Test.** `a_backup_whose_first_bytes_are_damaged_is_set_aside`, in `node/tests/processes/losses.rs`.

**Cost.** The end of a foreign file is read before it is refused.

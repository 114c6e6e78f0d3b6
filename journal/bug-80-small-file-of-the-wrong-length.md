# Bug 80: a key or profile that was one byte short was "beyond repair"

**Found by** the review at `ac880b5`, as a suspect, and shown by a developer.

**Cause.** The three copies were taken to be the file's thirds, whatever its length.

**Fix.** If no third checks, copies of every length are tried, counted from both ends.

**Test.** `a_small_file_of_the_wrong_length_is_read_while_one_copy_is_whole`. **Cost.** None for a sound file.

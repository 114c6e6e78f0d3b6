# 496. A second machine never gets into a cell that its twin coordinates

**Found by** `players::an_exported_key_carries_on_…`, which failed once in a whole run, and hung in five of 117 runs when looped. **Open.** Whether earlier commits have it was not tried.

**How it showed.** Both machines ran with one key. The first coordinated the avatar's cell, and the second had only a stale view for 90 s, with "the reason is unknown".

The first machine coordinated that cell in each of the five failures that were read.

**Likely cause,** not traced. A peer cannot send to its own key, so the new login never reaches the coordinator, which therefore never hands over. See also 433.

That test can fail a whole CI run until this is mended.

# 237. `vouch --accept-loss` dropped a protection without a word

**Found by** a tester, by reading.

**How it showed.** The command printed "No cell took your word". Yet the peer had forgotten the eras that it had shown, which keep it from being [led back](bug-208-led-back-to-the-lost-end.md).

**Cause.** That is meant, as the way out of a later era that is gone or was a lie. The command did not say so.

**Fix.** It says so, whether or not a cell takes the word.

**Test.** The process test in `restores.rs` that accepts a loss reads the sentence, both when cells take the word and when none does.

**Cost.** None.

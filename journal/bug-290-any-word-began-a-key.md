# 290. A letter went to whoever's key began with the word

**Found by** a tester of the game's commands, with no fault.

**Seen.** `act letter` to "", or to one or two characters that began Bo's key, went to Bo. `act share 9` made him a keeper.

**Cause.** `player_called` had no least length for the start of a key. `offer --to` and `unshare` use it too.

**Fix.** It takes 8 characters, as many as `look` shows.

**Test.** `a_short_word_is_not_taken_for_the_start_of_a_key`, in `act.rs`.

**Cost.** A shorter start of a key is refused.

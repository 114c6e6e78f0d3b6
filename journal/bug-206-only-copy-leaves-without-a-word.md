# 206. A goodbye took a cell's only copy from a friend who was fetching it, without a word

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Ann had played alone, and quit while Bo was still copying a cell of 3 MB. The goodbye took 1.6 s and warned of nothing. Bo could not play, and `key export` let her key go.

**Cause.** A recruit is no member until it has every chunk, and the goodbye, its warning and `key export` all asked only about the members of each cell.

**Fix.** A goodbye that would stop a cell stays for a recruit as for a member. The warning and the refusal count every cell that needs the folder, once it shares any with somebody.

**Test.** `small_worlds::a_goodbye_waits_for_a_friend_who_is_copying_the_only_copy` and `or_says_that_it_could_not`.

**Cost.** Such a goodbye lasts up to twenty seconds.

**A tester of the fix** found no warning or refusal if the friend had finished no cell at all. Now any friend that the peer has known counts (`small_worlds::also_if_the_friend_has_gone_before_it_had_any_cell`).

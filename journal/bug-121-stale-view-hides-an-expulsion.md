# Bug 121: a stale view took back the news of an expulsion

**Found by** a tester of the clients, on real processes, attacking the fix of bug 76.

**How it showed.** A guest who had looked before it heard of its expulsion was shown that stale view for the rest of the run, and told that its peer kept
trying.

**Cause.** The glimpse was kept, and any view clears a client's `waiting`.

**Fix.** A player that is turned away drops its glimpse, and takes no other.

**Test.** `expulsions::a_player_who_looked_before_the_news_came_is_still_told_that_it_is_expelled`.

**Cost.** None.

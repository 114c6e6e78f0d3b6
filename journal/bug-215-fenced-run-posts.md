# 215. A fenced page told friends the player's old home

**Found by** a tester of the clients, on real processes.

**How it showed.** Ada moved her key, and claimed a homestead. The tab on her first machine, which said that she had logged in elsewhere, then posted a card with her old home, and Bo's map lost her.

**Cause.** The page compared what friends had been told with its last scene, however old. And the peer let a fenced run post.

**Fix.** The page tells friends only by a current scene, and a fenced run posts nothing.

**Test.** `clients::a_second_login_fences_the_first`, and "a page that is out of play…" in `web/test/page.test.ts`.

**Cost.** None. A letter that is on its way at the new login may still arrive.

**A tester of the fix** found that a machine which had slept through the new login wrote a letter with the old home, in the second before it heard. A letter that is written by a stale scene now names the home of the
player's latest letter (`act::tests::a_letter_by_a_stale_scene_…`, and "a letter that is written by a stale scene…" for the page).

# Bug 59: a paused peer left its clients unmarked

**Found by** the review at `ac880b5`.

**How it showed.** With its own peer stopped, a client showed an old scene as current for as long as that lasted.

**Cause.** Only the peer marked a view stale, and neither library minded a silent connection.

**Fix.** A watched cell is heard from every second. After four silent ones, both libraries mark the scene and connect again.

**Test.** `client_api::a_scene_is_stale_while_its_own_peer_is_paused`, and `web/test/pause.test.ts` in a browser. The scripted peer of the
page tests now ticks as a real one does.

**Cost.** A peer that is starved for four seconds has its clients reconnect.

# 144. A resumed scene was called current before the missed events had come

**Found by** a tester of the clients, on real processes.

**How it showed.** After a reconnection, `until((scene) => !scene.stale)` returned a scene without ten saved actions, nine times in ten.

**Cause.** Both libraries lifted the mark on `resumed`, and nothing told them how many events were to follow.

**Fix.** `resumed` has `through`, and the mark stays until the scene has that version.

**Test.** `sight::a_resumed_scene_is_stale_until_it_has_the_events_that_it_missed`, and the same in `web/test/client.test.ts`.

**Cost.** The client API is version 2.

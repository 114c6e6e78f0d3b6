# 322. The launcher swapped a world for its successor without a word

**Found by** a tester, which is a model, on the real program.

**How it showed.** An invite to a successor was pasted under Join. The form closed, and the player's later items and chat were gone from play.

**Cause.** The launcher ran `join` in the old folder, which follows at once.

**Fix.** It hosts the old world for up to 15 s, to hear the successor's news, and shows what Follow would show. If no news comes, it says that nothing is known of the copies' age. Only a second request follows. `join` in a terminal prints the news too, if it has any.

**Tests.** "an invite to a successor says what following would leave behind, and the player may stay", in `web/test/successor.test.ts`.

**Cost.** One more click, after a wait of up to 15 s.

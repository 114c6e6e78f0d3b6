# 145. The TypeScript `post` outlasted its patience

**Found by** a tester of the clients, on real processes.

**How it showed.** Without a majority it ended after 24 s, where 13 were asked for.

**Cause.** Each try waited for the whole default.

**Fix.** It waits for what is left, as `act` does.

**Test.** "a post that is not answered…" in `web/test/client.test.ts`.

**Cost.** None.

# 158. The TypeScript client called a first try a retry

**Found by** a tester of the clients, on real processes.

**How it showed.** After a clock had been ahead, a script that acted before it had connected was told `unknown` after 13 s, every time.

**Cause.** Every waiting action was marked as a retry on connecting. A retry with a low id stays `unknown`, where a first try is given another id.

**Fix.** Only one that has been sent is marked.

**Test.** "an action is called a retry…" in `web/test/client.test.ts`.

**Cost.** None.

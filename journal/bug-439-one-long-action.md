# 439. One long action cut the client off for 13 s

**Found by** a tester (a model), on real processes.

**How it showed.** An action of over 256 KiB cost some forty connections, and sound actions beside it ended `unknown`.

**Cause.** The peer hangs up on such a request, and both libraries sent it again on each new connection.

**Fix.** They answer it themselves: `too_long` for an action or a post, and an error for anything else.

**Cost.** Each request is encoded twice.

**Test.** `long_requests::`, and "a request over which the peer would hang up…" in `web/test/client.test.ts`.

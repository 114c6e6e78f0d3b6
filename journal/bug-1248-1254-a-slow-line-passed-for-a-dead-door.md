# 1248, 1254: a slow line passed for a dead door

Found by testers (models), through a proxy that limited the rate.

**How it showed.** A view that took over 2 s to arrive locked the visitor out, since the page heard nothing meanwhile and hung up. The stale mark waited 13 s behind reads.

**Cause.** A browser sees only whole messages, and the door put all that it had into the socket at once.

**Fix.** `node/src/door/line.rs` sends long messages in parts, and only a little beyond what the page has confirmed. The rest waits at the door, where the stale mark can pass it. In the testers' scene the mark now comes after 2.8 s.

**Cost.** The page answers a short count now and then. A page of an earlier release gets whole messages, as before. The tests are in `line.rs` and `web/test/doors.test.ts`. No attempt failed.

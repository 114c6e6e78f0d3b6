# 1572. A far visitor fell ever further behind, unmarked

**Found by** a tester (a model) of the fix of 1248 and 1254, which made it.

**Seen.** With a round trip of 600 ms, a visitor got 45 of a crowd's 80 kB/s. After a minute her view was 22 s old and not marked stale, and a saved action ended `unknown`.

**Cause.** A door let 32 KB be unconfirmed, whatever the round trip. The rest waited at the door, and nothing looked at how long.

**Fix.** The window (`door/line/window.rs`) is now those 32 KB and what the page has confirmed within its shortest round trip. So it grows on a far line, and what waits in a slow line's buffers stays about the same. A larger fixed window would have brought 1254 back.
A line can still be too slow for its cell. Once its news has waited for 2 s, the door marks the view stale, and takes the mark off when the line has caught up.

**Tests.** In `door/line.rs`, on a simulated line: `a_far_page_on_a_fast_line_keeps_up_with_a_crowd`, `a_view_is_marked_stale_for_as_long_as_its_line_is_behind` and `a_line_that_catches_up_calls_no_stale_view_current`.

**Cost.** Up to 256 KB may be unconfirmed. If a far, busy line suddenly falls to 500 kbit/s, a stale mark waits for up to 4 s behind that. A round trip that grows within one connection does not widen the window, and the view is then marked. No attempt failed.

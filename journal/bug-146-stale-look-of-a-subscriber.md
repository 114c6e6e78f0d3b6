# 146. A library's `look` went backward across a crash

**Found by** a tester of the clients, on real processes.

**How it showed.** A stale `look` gave version 15, from a friend. Both peers were killed, and the same client's next gave 10.

**Cause.** A subscriber's looks were not written down first, since it says what it has `seen`. But that comes from its subscription, which is sent no later stale view.

**Fix.** A stale look waits for the record, as every `peek` does.

**Test.** `views::nor_does_a_subscribers_stale_look`.

**Cost.** One write for a stale look that shows something new.

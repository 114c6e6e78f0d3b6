# Bug 1282: with 13,500 cells, `status`, `doctor` and `backup` got no answer

**Found by** a tester (a model), at `f4146539`.

**How it showed.** Nine friends had 13,500 cells, and eight vanished. The ninth's commands timed out, and `doctor` blamed the peer.

**Cause.** A `status` has 800 to 1,340 bytes for each hosted cell. One reply was longer than the 16 MiB that a client may leave unread, so the client was cut off before
it could read anything. The Rust client would have refused a frame of that length too.

**Fix.** One reply of over 12 MiB at a time may wait beside the backlog (`node/src/mail.rs`), but not for a door's visitors. The Rust client takes up to 1 GiB.

**Not taken.** Paging `hosted`, or naming each voter once, would be smaller, but every client that reads `hosted` would break or see a part in silence.

**Cost.** A client that reads nothing can pin one more reply. The reply still grows with the cells: by reckoning 270 MB for 200,000, which was not run.

**Test.** `mail::tests::one_reply_at_a_time_may_be_longer_than_the_whole_backlog`.

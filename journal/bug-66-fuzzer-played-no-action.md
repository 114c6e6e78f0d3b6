# 66. The fuzzer dropped every `act` and `post`, and reached no birth or thaw

**Found by** the review at `ac880b5`.

**Cause.** Its orders were written as a client writes them, and read as the peer takes them, with the action in bytes. What did not parse was dropped in silence, as a
fuzzer's damage must be. And its world had four peers and two cells, both born at the founding.

**Fix.** Orders are read as the node reads them. The world has six peers and three cells, and its story has a birth, letters, copies, invites, an expulsion and a whole thaw, for
which a peer can be told to give up on a cell. For each kind of message that the story still lacks, a seed is made from a true one of the nearest kind
(`fuzz/src/kinds.rs`), so a new kind gets one by itself.

**Tests.** `fuzz/tests/seeds.rs`. They take the kinds of message from the record of the format, and those of request and action from their decoders. They play the seeds, and see from the peer's
trace that each kind of message passes the gate and reaches its handler, and that each kind of request is given to the peer.

**Cost.** A tape may have 64 KB, where it had 16.

# Bug 8: the copies missed letters

**Found by** the review at `ac880b5`.

**How it showed.** A world made from a folder lacked confirmed letters, and said that nothing was lost.

**Cause.** A round renewed only the cells that held an avatar. A mailbox changes without one, and so does the cell in which a newcomer begins.

**Fix.** Nothing is inferred any more. A peer asks each friend which of its replicas have applied an entry since it last asked, and renews every copy that ends earlier
(`peer/src/inquiries/changes.rs`). The answers are only hints: the copy itself comes from a known voter. A peer that hosts every cell still sends nothing.

**Test.** `copies::a_letter_reaches_every_friends_copies_though_nobody_is_in_the_cell_of_its_mailbox`.

**Cost.** One short question and answer to each friend every ten seconds. New messages on the wire, and two requests in the client protocol.

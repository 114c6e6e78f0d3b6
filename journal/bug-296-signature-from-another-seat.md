# 296. A signature from another seat passed for a member's own word

**Found by** a second reader, with a probe of one group. It came with [the mend for pairs](certificates.md#one-of-a-pair-on-an-old-disk), and was in no release.

**How it showed.** One voter of five could dismiss a fellow, or replace its state.

**Cause.** A signature named the key and the cell, but not the seat. A liar gave the fellow's peer a second seat, in a pair of its own making. What was signed there, it then showed to the true seat as that one's own word.
The model gives each key one seat, so it could not find this.

**Fix.** Each signature names its seat.

**Tests.** `a_change_that_its_peer_has_signed_in_another_seat_is_not_a_members_own_word` and `nor_is_a_checkpoint`.

**What is left.** A peer that has lost its disk can be given a false seat with the number of its true one. If an old copy of the disk then comes back, the liar can have that one replica dismissed or replaced. By reading, such a seat can also be offered while the true log sleeps. That was not traced to a harm.

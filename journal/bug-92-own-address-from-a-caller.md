# 92. A caller could set a peer's idea of its own address

**Found by** reading, and listed by the review as a suspect.

**Seen.** A caller without a lineage said "you have moved", was chosen to help with the trial that followed, and named any address. The peer would have put that into its invites and records.

**Cause.** Any peer that was connected could be the helper, and strangers were preferred.

**Fix.** A helper must be a partner, or have been admitted. A peer that has no such one at hand, as a newcomer has not, asks only those whom it has called itself.

**Test.** `hostile::a_caller_cannot_tell_a_peer_where_it_is`, in the links' stories.

**Cost.** A lone founder learns its outside address from its first guest only once that has been admitted.

**Left.** An admitted peer is still believed. The next trial undoes that, and SECURITY.md says so. One whom a lonely peer had called was believed too, until [bug 253](bug-253-dialled-caller-names-the-address.md).

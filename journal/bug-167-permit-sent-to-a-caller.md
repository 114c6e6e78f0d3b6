# 167. A caller was sent permits and letters

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A caller named itself as the coordinator of a player's home, whose route had lapsed into hearsay. It was sent the player's next letter, and the permit of
a one-use invite. With that invite's spent text it then admitted itself.

**Cause.** That of bug 166: anybody's hint became hearsay, and petitions go by hearsay.

**Fix.** The same. Besides, a letter, or a permit to record, goes only to a coordinator that is a known voter, or admitted (since bug 178, only the latter).

**Test.** `impositions::a_caller_that_passes_for_a_coordinator_is_sent_no_permit`.

**Cost.** A letter or an invite waits for two witnesses, if its sender has not met that cell's coordinator.

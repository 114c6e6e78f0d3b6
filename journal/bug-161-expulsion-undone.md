# 161. A guest could undo an expulsion that the founder had signed

**Found by** a tester of admission, with an altered peer among real ones.

**How it showed.** The founder expelled one of Mallory's guests. Mallory expelled that invite's whole branch, and then signed 1,100 expulsions of nobody. The guest was back in play.

**Cause.** The founder's was deleted since a wider one covered it, and Mallory's flood then pushed out her own.

**Fix.** An expulsion is covered only by one whose signer is no lower. Of two for one target the higher signer's is kept, and has another id, so that it spreads.

**Test.** `expulsions::tests::a_guest_cannot_undo_an_expulsion_by_covering_it_…`.

**Cost.** A few more of the 1,024 places are used. The ids have changed.

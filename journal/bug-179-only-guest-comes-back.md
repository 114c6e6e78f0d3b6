# 179. An only guest came back with a new key

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** A maker who was online alone expelled the only guest of an invite. The guest signed a new key with the invite's two halves, and played.

**Cause.** Only the maker's home cell knows whether a guest was the only one. Without its answer just the key was expelled, and nothing widened that later.
The same held for a guest that was followed to the invite that it had moved to.

**Fix.** A peer reviews each expulsion of a single guest that it has signed, once in each run: it asks the cell until that answers, and expels the whole
invite if no other guest is recorded. Widening without the cell would expel, for good, fellow guests whom the signer has not met. Bug 232 narrowed the review to a guest who seemed the only one.

**Test.** `invitations::an_only_guest_goes_with_its_branch_though_it_was_expelled_while_the_makers_home_was_silent`.

**Cost.** One question to a cell for each such expulsion at each start. A new key plays until the signer and that cell have been online together.

# `chmod` of the folder alone made it a copy for good

**Found by** a tester (a model). After `chmod 700` and a new file beside the folder, its world never opened again.

**Cause.** That leaves the same trace as a rename, and the peer deleted its anchors on that guess.

**Fix.** The trace only makes a folder *suspect*, and is kept in a file until the first commit. The mark, or a counter that nobody has touched, then decides. Without either the folder is contested, which `vouch` lifts.

**Cost.** With mark and counter both lost the two cases cannot be told apart. So there the `chmod` costs one `vouch`, and a false `vouch` opens a folder that was renamed back.

**Tests.** The store's `restores::nor_does_a_touch_of_the_folder_alone` and `a_folder_that_may_have_been_renamed_back_…`, which failed before.

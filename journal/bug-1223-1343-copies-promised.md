# 1223, 1343. A thaw counted folders that were known to be copies

**Found by** testers (models). Two voters came back on copies of their folders, and promised. The cell was thawed without a saved writing. In 1343 it was alive behind a partition, and both sides saved.

**Cause.** A thaw allows for one old disk. `should_promise` left out contested and outdated replicas, and not copied ones. Each use of a doubt had its own comparison.

**Fix.** `Doubt::allows` is one exhaustive table of who may vote, witness, promise, open alone and give birth. Only a replica that has merely rebooted promises while it is unconfirmed.
A doubted replica that is loaded with a bond sends no promise either, unless the custodian holds that already.

**Cost.** A voter whose folder has moved cannot help to thaw a cell that froze before it was confirmed.

**Test.** `thaws::folders_that_are_known_to_be_copies_promise_nothing`.

# 529. An unlisted guest is shut out of the successor that it has founded

**Found by** a tester (a model), in one run on real processes. A public link's unlisted guest founded a successor, and its log was damaged. It was told that its invite had been withdrawn. A listed guest played.

**Cause,** by reading. A successor withdraws every invite, and the spare lineage of 351 is kept only for a profile that has none.

**Not mended,** and it has no test. To keep the spare for everybody may do, but it is never renewed after a later join.

# 435. A parent directory of mode 0711 stopped every start

**Found by** a tester (a model), on real processes.

**How it showed.** "cannot use PARENT: Permission denied".

**Cause.** Each start syncs the parent, so that the folder's name is durable, and must open it for reading to do so.

**Fix.** That sync is left out where it is not permitted.

**Cost.** Under such a parent, a new folder's name is only as durable as the folder's own sync makes it.

**Test.** `permissions::`.

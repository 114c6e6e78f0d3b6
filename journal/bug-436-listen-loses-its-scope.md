# `run` could not start after `--listen` on a link-local address

**Found by** a tester (a model). It said "Invalid argument", and exited.

**Cause.** The stored form of an address has no scope.

**Fix.** At each start such an address gets the interface that has it. The format is the same, so a folder that is in this state opens too.

**Cost.** If two interfaces have the same address, the first is taken, unless `--listen` is given again.

**Tests.** `sockets::…::a_link_local_address_that_was_stored_…`.

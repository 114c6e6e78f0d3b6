# 337. A peer aborted while its machine lacked the address that it listened on

**Found by** a tester of home networks (a model), on real processes: once in 30 to 200 outages.

**Cause.** `mainline` starts a thread, and only then asks it whether its socket was bound. If the bind fails first, the caller panics, and a release was built to abort at any panic.
By reading, the same race can also block the caller for ever, and that was the thread which serves the clients. Version 8.0.1 is the latest.

**Fix.** A release now unwinds, and a hook aborts at every panic but those of the DHT's round and thread (`node/src/panics.rs`). The node is built on a thread of its own, within the round's time limit.
Binding the unspecified address would have left every other failure of the socket, and a peer on loopback would have sent beyond it.

**Cost.** The program carries code for unwinding. That was not measured by itself.

**Tests.** `panics::the_process_outlives_the_dhts_panics_and_no_other`, and `a_release_is_built_so_that_a_panic_can_be_contained`. Tests are built to unwind, so neither shows the race itself.
The tester's script held through 528 outages on a debug build.

# Bug 127: a new island did not age while its hosts were away

**Found by** the check of every promise, on real processes.

**How it showed.** An island was first entered within two minutes of a crash. Its kiln and its garden lost all the time until the peer came back: 3.5 hours in
one run.

**Cause.** The cells' clocks were written down every two minutes, and a cell that was not in that record went on from its last entry.

**Fix.** They are also written within five seconds of a replica's coming.

**Test.** `small_worlds::an_island_that_was_born_just_before_a_crash_ages_while_its_host_is_away`.

**Cost.** One more small record after each new replica. A crash within those seconds still loses the absence.

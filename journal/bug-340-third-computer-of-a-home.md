# The third computer of a home hosted almost nothing

**Found by** a tester (a model). Two housemates added an always-on peer. When they had quit the world was shut, and `doctor` saw nothing amiss.

**Cause.** A group has two seats for one address, and in a small world the absent stay members. A routing table has two places too, so a coordinator elsewhere did not know of the third.

**Fix.** In a small world a member that is away or leaving gives way to a housemate, and any player to an always-on peer (`membership/housemates.rs`). It is removed once the other has
copied the cell, and before that one is admitted. The table remembers eight whom it had no room for, only as recruits. `status` and `doctor` tell a peer whose home is full.

**Cost.** The housemate who gives way loses its copy. A coordinator never gives way itself. `Status` has a new field, `home_is_full`.

**Tests.** `households::`, which failed before.

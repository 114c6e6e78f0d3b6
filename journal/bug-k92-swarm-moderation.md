# K92. The swarm drew no moderation

**Found by** the developers, as a known gap.

**Fix.** Seeds from 10,000,000,000 on add `moderate` events to the faults of the seed that is so much lower (`swarm/src/moderation.rs`). Forty run with the tests.

**What it can find.** With the comparison of bans after a differing digest taken out, 5 of 30 small worlds failed, since their peers disagreed. With the overlay's join after a ban taken out, none of the 30 did.

**What it found.** In 320 small worlds, only assumptions of the swarm's own checks: that everybody may talk, that every voter may ask for an audit, that no chat is erased unwatched, and that a peer whose invite is closed coordinates nothing. Each now allows for just that.

**Beside it,** `lineages/histories.rs` gives four peers the same expulsions, rulings and changes of staff in any order, with gaps and restarts. It found no disagreement in 150 histories. Withdrawals are in neither: one cell's log orders them.

# K47. After an order, an island whose voters have not updated cannot be entered

**Known from** [the design](upgrades.md). **Not mended,** and no code was tried.

A third of 30 peers update, and the order is given. A sail to an island with one updated voter is refused as `destination_unavailable`. A minute later it had two, and a sail was still refused.

An avatar of the new rules cannot land under the old, and a voter without them halts at the switch. So only a quicker replacement of those voters would shorten the wait, at the price of more copying at once.

**Test.** `long_waits::an_updated_player_sails_…` is expected to fail. The traveller who waits between cells, the packets, and the lost log beside a frozen home were not looked at.

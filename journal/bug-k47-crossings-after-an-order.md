# K47. After an order, an island whose voters have not updated cannot be entered

**Known from** [the design](upgrades.md). **Mended later,** with [560](bug-560-too-old-is-absent.md#k47).

A third of 30 peers update, and the order is given. A sail to an island with one updated voter is refused as `destination_unavailable`. A minute later it had two, and a sail was still refused.

An avatar of the new rules cannot land under the old, and a voter without them halts at the switch. So only a quicker replacement of those voters would shorten the wait, at the price of more copying at once.

**Test.** `too_old::an_updated_player_sails_…`. The traveller who waits between cells, the packets, and the lost log beside a frozen home were not looked at.

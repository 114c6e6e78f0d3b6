# 277. A group of four stays frozen after two disks are emptied, and the swarm has no excuse for it

**Open. Found by** the swarm, at seed 1002001800.

**How it shows.** "cell 0 has only 4 voters that run with its data". Everybody runs, and the cell has no coordinator.

**What was traced.** Peers 0 and 1, two of the four voters and one of them the coordinator, lose their disks together at 72 s. Peer 0 is then set back to an old disk at 89 s. Both copy from the others and note `OldDiskRefuted`, and nobody is elected from then to the end. Two sound voters of four are no majority, so the fifth peer cannot get a vote either.

**What was not.** Why no excuse of `waiver.rs` applies. The likely reason is that the old disk brings back the lost seat, so that the peer counts as intact, while it waits for a confirmation that too few can give. If so, the freeze is right and the excuse too narrow. That is not shown. The run reported no broken promise.

**What would mend it.** Decide whether the two sound voters can safely confirm the others. If so, let them. If not, `MajorityLost` should cover a seat that was emptied and then set back.

**Test.** `a_group_of_four_recovers_or_is_excused_when_two_disks_are_emptied_and_one_is_then_set_back` in the swarm's `seeds.rs`, an expected failure. It plays the scenario as drawn. The shrunk one has two emptied voters of three and the same old disk, and there the set-back voter's `status` stays `Unconfirmed`.

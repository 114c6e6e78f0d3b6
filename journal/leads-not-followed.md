# Leads that were seen and not followed

Models saw these while they tested or mended something else. None is traced, and none has a test.

- A backup made just after a join may name no friend, so `refound` from it asks nobody. Two tests of `losses::` now wait for a stored contact, and the program is unchanged.
- At `59ac7aa9` the saved scenario `401082.toml` left cell 0 with one voter. After later changes of timing it passes, but with all four cells excused.
- In a mixed, churning world a cell's clock once fell 42 s behind, under a coordinator of 0.1.0. And `status` twice reported a wait for a cell that was saving.
- From reading: after a restart, voters may withhold key shares under a coordinator of 0.1.0.

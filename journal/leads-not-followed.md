# Leads that were seen and not followed

Models saw these while they tested or mended something else. None is traced, and none has a test.

- A backup made just after a join may name no friend, so `refound` from it asks nobody. Two tests of `losses::` now wait for a stored contact, and the program is unchanged.
- At `59ac7aa9` the saved scenario `401082.toml` left cell 0 with one voter. After later changes of timing it passes, but with all four cells excused.
- In a mixed, churning world a cell's clock once fell 42 s behind, under a coordinator of 0.1.0. And `status` twice reported a wait for a cell that was saving.
- From reading: after a restart, voters may withhold key shares under a coordinator of 0.1.0.
- Around `refound`, some connections with the earlier token got 401. A few retries within the last 40 ids got `unknown` near a freeze. One unmarked view lacked the player's own avatar for about 90 ms.
- In one run of ten TypeScript clients under kills and pauses, three items were unaccounted for. They may have been used up in events that no client recorded.
- `refound --from` refused a guest's own backup of `aef3d4e`, which has no lineage, and offered `--partial`. That was not tried.
- Refused letters do not move with a key. `Undo` does not restore `listen` or `ports-picked`.

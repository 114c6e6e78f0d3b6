# 535: an avatar lacks an item after most peers crash

Open. **It is not known whether the item is lost or the judge is wrong.** No fix was tried.

The swarm found it, in a new draw: `driftmoor-lab swarm --seed 70000000005 --runs 1 --keep-going`.

```text
vanished in cell 17: an avatar lost items that no action explains
     20.127 s  439de8de was in, or had departed for, cell 17
     23.230 s  439de8de is here at version 44, without [17.7], with []
```

The world has 21 peers and begins under rules 18. From 18.581 s on, every 3.892 s, 70% of the peers crash for 449 ms and lose their unsynced writes.
It also has three `amend` events, an old disk, a crash of a minority of cell 1, and partial partitions.

Without `--keep-going` the swarm shrinks the scenario, which took seven minutes. Two events were left: the `amend` at 12.555 s, and one crash of 70% at 18.581 s.
All peers were open. The same avatar then lacks 17.8 in the same cell, at version 45, between 20.141 s and 21.781 s. So the old disk, the partitions and the routers are not needed.

## The test

`seeds::an_avatar_keeps_its_items_though_most_peers_crash_at_once` runs that seed, and is expected to fail with that verdict.
`seeds::worlds_under_earlier_rules_…` still demands its other 35 seeds.

## A trace

At 20.513 s, 68 ms before its peer crashed, that player sent `Build` of `binaa`, which is no built-in design, and had no outcome before the crash. So the item was probably spent, and the judge does not allow for an unseen build of a patched design. That is not confirmed.

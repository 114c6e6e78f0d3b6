# 560, 491, K47. A peer that is too old is absent, not expelled

**The problem.** Three friends play, and the founder orders a release that only she has. `replace_unfit` took the other two for expelled: it removed them, they erased their logs,
and she voted alone. When her disk then died, the successor lacked up to 18 of 24 saved lines. Plain `patch --release` did the same if she was alone online, since it counted one of one.
[491](bug-491-old-peer-drops-young-copies.md) was the same erasure, before the first copy had been made. [Upgrades](upgrades.md) had chosen this because it "took one predicate".

## Options

These were weighed by argument, and only the chosen ones were built.

| | for | against |
| --- | --- | --- |
| The old peer refuses to erase | Local, and works in any world. | It holds the certificate of its dismissal, and erases on its first start after the update. And the founder still votes alone. |
| It goes on logging what it cannot apply | The group keeps its disks. | Checkpoints and exports need a majority that applies. |
| A cell switches only once three *members* have updated | Never fewer than three. | A friend who has left for good holds the world back for ever. |
| **It is treated like an absent voter, and a group with fewer than three able voters is held back** | The same steps as for absence, so no model changes. | With `--anyway`, the release waits while old friends vote. |

## What was built (`peer/src/net/age.rs`)

- An old voter is demoted, never removed, and only once three others run the rules. It stays a learner until nine do, or the configuration is full.
- Until then the group is held back: its old members vote, return and found its children as before, and `can_run` already kept the cell from switching.
- An old learner gets no vote back otherwise. If it did, an island that had slept through the order would be held back beside one that had switched, and could not be entered.
- A learner that has halted says that its seat is vacant. The coordinator keeps it all the same, also while it has yet to hear what that peer runs, and forgets the vacancy when the peer restarts.
  Without that it was removed and copied anew at the moment of its update.
- A halted member asked every two seconds whether it had been removed. That may now last for days, so the gap grows to three minutes.
- The share counts friends who are offline as they were last seen (`peer/src/friends.rs`), unless that was 30 days before the latest sighting of any.
  Measured from today, a world that had paused for a month would have been one of one again.

## K47

A third of 30 peers update, and an island with one updated voter could not be entered a minute after the order. It took three able voters to begin removing old ones. Until then each new voter made ten,
and the tenth was chosen by distance and cost, so it could well be the newcomer (read, not traced). Now an old voter gives way first, and the sail ten seconds after the order is saved.

**Left.** An island whose group cannot find three able voters waits until its old voters update or quit. That is the price of three, and needs `--anyway`.
A replica that an earlier program has already erased is not brought back. Those programs no longer talk to this one, so none of its orders can make them do it.

**Checked.** The reproduction on real peers held six times of six. Its two swarm seeds passed, and so did 36 fresh ones that have an order.

**Tests.** `too_old::*`, and `readiness::tests::friends_who_are_offline_…`.

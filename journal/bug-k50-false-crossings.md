# K50. A false count of crossings locked a player out

**Found by** a reader of the code, which is a model.

**How it showed.** A coordinator told a player that its avatar had made 2^63 crossings. That went to disk, and no true reply was taken again.

**Cause.** The count tells a late reply from a current one, and nothing could lower it.

**Fix.** A reply to a session request that left after the lead had come is current, so it is taken whatever its count. That covers each run's first reply. If four requests get nowhere,
and a cell names another with a lower count, that one is asked too, under a new request number. The lead itself moves only on a reply.

**Earlier attempts.** `9918ae0a` followed a lower `Elsewhere`, and was reverted since a swarm test never ended. Following one sends the next request at once, so it can loop. Here a lower one adds one message to a request that was due anyway.
Taking only a run's first `Elsewhere` would let a frozen home's stale word draw a player away from the right cell.

**Cost.** A player whose whole world was rolled back without a new era, and whose last cell cannot tell it of the fork, now plays in the older history where it used to wait.

**Tests.** The first three in `false_answers.rs`. Each failed before.

# A short outage let a release past its guard

**Found by** a tester, which is a model, in a check of upgrades and patches.

**How it showed.** With one peer in five ready and a cut of 2.2 s, `patch --release` counted one of one, and gave the order.

**Cause.** A count takes the silent for offline, and the command looked only at the share.

**Fix.** The count must include as many peers as this one has running partners. A part of the world that has not answered counts as not ready. If any partner is missing, three counts 4 s apart must all pass, and the root must answer between them (`cli/orders/readiness.rs`).

**Cost.** 8 s more, and the counts' own time, when a partner is offline.

**Test.** `readiness::tests::no_release_follows_from_a_partial_count`. It fails if the first count's share alone decides, as it did. The script and its control hold on real processes.

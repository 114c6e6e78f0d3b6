# A goodbye counted on a voter that had lost its log

**Found by** a tester (a model). One of three restarted with a damaged log just as another quit. The goodbye ended after 1.6 s with no warning, and the world froze.

**Cause.** Only a coordinator hears that a seat is vacant. A follower counted every voter whose peer was up.

**Fix.** A leaver counts only those who have spoken from a confirmed replica since its goodbye began. If it still votes after 0.4 s, and they are too few, it asks the others each second.

**Cost.** A goodbye that still has its vote after 1.6 s may wait a round trip for the answers.

**Tests.** `goodbyes::a_leaver_does_not_count_on_…`, which failed before in 10 of its 12 cases.

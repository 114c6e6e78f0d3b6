# 530. A busy cell leaves actions unknown, with no fault

**Found by** the swarm, once it drew busy cells: seeds 51000000002, 51000000008, 51000000010 and 51000000013, of fourteen.

**How it showed.** Twelve to seventeen players paint in one cell, on 1 or 3 Mbit/s. They ask for one to one and a half times what the coordinator's line carries. Over 20 s into the run, and before any fault, actions end `unknown`.
In the first seed 154 answers were `unknown` in 52 s, beside 272 `saved`, and the cell was handed over twice in its first 15 s. All four worlds recovered, and lost nothing.

**Cause.** Not traced. It is the symptom of [336](bug-336-busy-cell-is-handed-round.md) and [474](bug-474-five-on-thin-lines.md). Unlike in 336's stories, the load is there from the start and comes at random times.
Only the first of the four seeds has routers.

**Not mended,** and no fix was tried.

**Test.** `busy_cells::so_it_does_behind_routers` is expected to fail. The swarm's test allows this failure in up to half of its busy cells, and no other.

**Mended since.** It was a hidden coordinator, whose forwarders gave it a quarter of their lines. See [one-controller.md](one-controller.md).

# K36. Repairs do not keep up with a mass logoff

**Found by** [a scenario](night.md). **Not mended,** and no code was tried.

Twenty peers on 1.5 Mbit/s have 100 cells of 2 MB, and eleven vanish five seconds apart. On two seeds, one and nine cells froze, and nearly 400 seats were still empty a minute later.

Each takes about 90 MB with it, and all lines together carry under 20 MB in five seconds. So only the order of copies can be changed, and endangered cells already go first. The story is harsher than the scenario.

**Test.** `long_waits::no_cell_freezes_when_…` is expected to fail.

# Quick checks

**Problem.** `cargo xtask test` took 35 minutes on 32 cores. Its stages ran in series, `cargo test` ran one binary at a time, and the first failure hid the rest.

**What was done.**

- Each stage is a process with its own log, and waits only for the builds that it needs. With fewer than 16 cores they take turns, or the tests in real time would starve.
- Tests in virtual time run at the lowest priority, so those on real processes and in browsers can run beside them.
- nextest runs each test as a process, from a list of binaries, so Clippy's lock on `target` holds nobody up.
- The longest tests begin first. The swarm's 80 old failures were replayed one after another, which took 711 s and ended the run alone. They now use all cores.

The parts were not timed apart. One run from an empty `target`, with the gate's simulations on the same 32 cores, took 14 min 58 s:

| stage | began | took |
| --- | --- | --- |
| build | 0:10 | 2:04 |
| the build for Windows, then the tests under Wine | 0:10 | 10:21 |
| Clippy | 2:14 | 4:04 |
| tests in real time | 2:14 | 3:02 |
| tests in a browser | 2:14 | 4:06 |
| tests in virtual time | 2:14 | 11:58 |

**What limits it.** The tests in virtual time take about 200 core-minutes, and the longest of them 400 s on a busy machine.

**What it costs.** Tests in real time now meet a busy machine, and several that rested on timing had to be [mended](changed-tests.md).

**Not done.** The gate took 29 minutes on 30 cores, where the aim is 15. For two cores, see [rare-failures.md](rare-failures.md).

**Since.** Link-time optimisation of five programs was two of a release build's three minutes, so a plain `cargo build` now makes only the peer and the lab. The gain was not timed on a quiet machine.
All crates that a simulation runs through are now optimised for the tests. Their profile is flat: signatures 12%, TLS 10%, QUIC 13%, and no function over 7%.
The swarm now has a stage of its own, with three tests at a time on all cores, and every other simulation has one thread. A build of every test from nothing takes 65 core-minutes. The whole check is not yet under 15 minutes.

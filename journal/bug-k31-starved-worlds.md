# K31, K32. Starved worlds, and the return of calmer storms

**Half of K32's mend is back** ([storms.md](storms.md)): paced dials, and what a starved peer leaves out. The three crowd stories for which it was taken out passed with it on today's code, so why they failed then is still not known. Of 174 stories near it, two failed.

- `repairs::a_newcomer_with_a_slow_disk_…`, on one seed of six. The newcomer reckoned one sync for each chunk, and the trace shows two or more, since the log's syncs come between. On a slow disk it now reckons two.
- `crowds::a_relay_that_alters_batches_…` saw a false alarm of a fork in another cell. The story alters all of the relay's long packets, also those that it sends as a voter, which is the likely cause. It passes again since later changes, untraced.

**The other half went out again:** spreading repairs over twelve seconds, and recruiting without a lookup. With it, `public_links::the_few_who_did_not_come_by_the_link_…` gave one peer twice its share of seats, and without it that story passes.
That is one seed, and was not traced further.

**K31, at a smaller size.** Fifty real peers on one shared core saved 25% of their actions within a second at `1e4cb48e`.
Ninety on two cores, one run each, side by side on a busy machine:

| | saved within 1 s | refused, of 5,170 | needless elections |
| --- | --- | --- | --- |
| Before | 24% | 624 | 24 |
| With K32's mend, and trial changes | 63% | 18 | 0 |

Those trial changes included longer timeouts and turns at a starved peer, which were not kept. So this does not measure the code that was. Kept are [fewer probes](bug-k20-a-crowd-buries-its-coordinator.md), and no questions why a cell has stalled unless somebody waits for it.

**Wrong guess: a collapse in the simulator.** Its first processor read only a few datagrams in a turn. Sixty peers that need 110 a second then collapsed at 200, for good. A real peer reads 512 in a turn.
With that, they recover within 30 s of a worse shortage, even with none of these changes. So the collapse needs a queue that does not make the peer's timers late, as when the lab's emulator waits.

**Still open:** 200 peers on four cores were not run, and nothing limits packets across sessions.

**Expected to fail:** `starved::peers_who_are_all_short_of_processor_time_save_in_time`.
Twenty simulated peers with 100 datagrams a second save 60 to 65% in time, twenty seconds on. That is late saving, and no collapse.

**K32 has no test.** Four or eight of 20 to 40 starved peers were killed at once, in seven scenes with 100 to 400 datagrams a second and up to 400 cells. Where they were counted, datagrams rose by 70% at most, and not fourfold.
The share saved fell by about a tenth at most, which the failovers alone may explain.

**Since.** [What starved peers sent for nothing](work-for-nothing.md) was traced and removed, and that test passes.

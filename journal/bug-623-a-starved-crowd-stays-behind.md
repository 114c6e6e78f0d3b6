# 623. A crowd whose peers are short of processor time does not recover

**Open.** `starved::a_crowd_does_not_bury_…` passed before protocol 24, and is now expected to fail.
Sixty players stand in one cell, and every peer gets 500 datagrams a second. Twenty seconds later, 45, 62 and 63% of lines are saved in three steps of ten seconds. The story asks for over 85%.

**What one traced run shows.** Times are the run's.

- The cell elects three coordinators between 21 and 28 s, as in [K20](bug-k20-a-crowd-buries-its-coordinator.md). The third stays.
- From 30 to 67 s that one reads about 360 datagrams a second and sends about 135, so it is at its limit throughout. Its own probing stops growing at 35 s.
- Its watchers fall from 60 to 38, and are still 38 at 67 s.
- Refusals with `no_majority` grow: 26, 51, 100 and 156 in the four tens of seconds from 30 s, against 314, 204, 320 and 235 saved actions.
- Over a thousand retries are answered from a record.

Once the shortage ends, the story's check of the promises passes. It now runs before the check of the shares, so that the expected failure cannot hide a loss.

**Not known.** Which change did it: ordered actions, `saved` on a majority's digests, or cuts. No commits were compared, no other seed was run, and the datagrams were not counted by kind.
That count at the coordinator is the next step. A guess is that retries and renewed requests to watch use up its time.

**Mended since.** The coordinator now finds out how many datagrams it has time for. See [one-controller.md](one-controller.md).

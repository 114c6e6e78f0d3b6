# K33, K34. Two faults of large live runs

**Found by** [the first rung](first-rung.md) and [the comparison](etcd.md). **Neither is traced or mended.**

**K33, refusals for 25 s after a cut has healed,** did not show in a small world. Six of 60 peers were cut off for a minute, and all had saved 1.9 and 3.4 s after it healed, on two seeds.
`long_waits::players_who_were_cut_off_together_…` is that story among 30, and passes. It says nothing of thousands of peers, or of the request that never had an outcome.

**K34, lost sightings among 900 real players,** was not run again. On one busy machine, such a run cannot tell the program's fault from the machine's.

**Expected to fail:** `starved::players_on_such_peers_are_not_refused_ten_seconds_after_a_cut_has_healed`, `starved::a_crowd_on_a_machine_that_does_not_keep_up_misses_under_a_hundredth_of_its_sightings`.
Both need peers that are short of processor time, as those of the live runs were. They show the symptoms, and do not prove that the cause was the same.

- K33: three of 24 peers are cut off for 25 s. In a trial of that scene the last `no_majority` came 22 s after the healing at 400 datagrams a second, and 5 s at 600. Without the cut none came. Among 40 with time to spare it was 1 s.
- K34: a crowd of sixty at 500 a second has an infinite `seen_ms.p99`, as the 900 had. Here that is because 31 of 1,266 actions are refused, so it may be no more than K20.

**Since.** [Two causes of K33's story](work-for-nothing.md#what-is-left) are known. It still fails.

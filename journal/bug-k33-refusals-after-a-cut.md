# K33, K34. Two faults of large live runs

**Found by** [the first rung](first-rung.md) and [the comparison](etcd.md). **Neither is traced or mended.**

**K33, refusals for 25 s after a cut has healed,** did not show in a small world. Six of 60 peers were cut off for a minute, and all had saved 1.9 and 3.4 s after it healed, on two seeds.
`long_waits::players_who_were_cut_off_together_…` is that story among 30, and passes. It says nothing of thousands of peers, or of the request that never had an outcome.

**K34, lost sightings among 900 real players,** was not run again, and has no test. On one busy machine, such a run cannot tell the program's fault from the machine's.

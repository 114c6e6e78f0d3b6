# K35. Entries piled up while a sagged crowd waited for its relief

**Found by** `homes::a_crowd_whose_nine_hosts_fall_to_one_megabit_…`, which failed once the fix of 300 had shifted its timing. The strong peer took over 12.2 s after the fall.

**Cause.** The coordinator proposed an entry every 250 ms however long its queue was. So seconds of entries waited, which halved the snapshot's share of the line, and then held up the commits that gave the recruit its vote.

**Fix.** While a much stronger successor is on its way, no entry is proposed until those that wait would take under 60 ms.

| one run each, of the story's seed | takeover after |
| --- | --- |
| as it was | 12.2 s |
| no cascade through sagged followers | 12.1 s |
| **at most 60 ms of entries** | 8.3 s |
| at most 120 ms | 8.8 s |
| 60 ms, and no cascade | 10.3 s |

I had blamed the cascade, as an earlier entry does. That was wrong.

**Cost.** Actions wait at the coordinator, and no longer in its uplink. The rest of K35 stands.

**Three more stories** failed with the same shift, and were not changed either:
- In two of `strangers`, a handover for a few milliseconds' gain came while a traveller's offer was open, and went to a voter whose disk had just become slow. Such a handover now waits for the crossing.
- In `forged_entries::a_coordinator_cannot_destroy_a_traveller_…` the liar never told its lie, since it waited for an entry to put it in. It now proposes one.

## Left

Among 80 players whose nine hosts fall to 500 kbit/s, an action waited 7.6 and 10 s on two seeds, and relief came after 12 and 15 s. No more code was tried.
`long_waits::nobody_in_a_crowd_waits_…` is expected to fail.

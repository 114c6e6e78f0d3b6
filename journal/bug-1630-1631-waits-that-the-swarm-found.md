# 1630, 1631. Two mends of old disks made sound cells wait

**Found by** the swarm's fixed seeds, at the first run after the mends were merged. Neither was released.

**1630.** Seeds 1000000114 and 1000001106: all three voters ran, and the cell stayed frozen. One had an old disk. Another had only rebooted, and yet was contested, so the two could confirm neither each other nor themselves.

*Cause.* [The mend of 1403](bug-1400-1402-1403-the-last-demotions.md) contested a member that fetched a demotion before the demoted voter had answered. The aim was to make it wait for that voter. But the doubt is stored, outlasts that voter's answer, and ends the member's worth as a witness.

*Fix.* The member does not take that log yet. It waits by the rule that it had before the fetch, and stores nothing. That only delays a message, so no model changes.

*Cost.* If the log comes before the third voter's answer, it is fetched again, up to ten seconds later. While the third stays away, it is fetched every ten seconds.

**1631.** Seed 700000006: a liar logged an invented import, and six of eight voters rebooted. Each fetched the liar's longer log, refused it, and set the liar's answer aside. So the liar counted as a voter in reach that had yet to answer, and those are waited for, for up to two minutes.

*Fix.* A voter whose entries have been refused gets the two seconds of one that is unheard.

**Left.** While such a log is refused, the six doubted it some 2,000 times each in 140 s. That was not traced.

**Tests.** Those seeds, `lone_votes::a_sound_disk_that_is_shown_such_a_demotion_…` and `last_calls::nor_once_its_entries_have_been_refused`.

**Leads from a second reading,** by a model. None has been shown on the program.

- The third voter's answer is enough, and its log is not awaited. If it vanishes within a round trip of answering, the pair is taken all the same.
- A member asks only those in its own configurations. An old disk from before the third joined hears from that one only if it calls.
- An honest voter can be barred too, and is then not waited for. That matters only with several old disks.

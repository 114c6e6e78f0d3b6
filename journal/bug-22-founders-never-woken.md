# 22. A thawed cell froze for good, since half of its founders were never woken

**Found by** the review at `ac880b5`.

**Seen.** Founders that were down when the successor was committed came back, and nobody woke them. Those who had woken were no majority.

**Cause.** The custodian stopped waking as soon as its route named any coordinator, which could be the old group's. It also stopped while a new thaw of the ward was open.

**Fix.** It wakes each founder until that has answered, or the successor has committed a roster without it, whatever else is under way.

**Test.** `custodians::founders_are_woken_however_late_they_come_back`.

**Cost.** At most a message a minute to each absent founder.

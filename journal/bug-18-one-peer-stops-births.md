# 18. Among five or fewer, one peer that could not host stopped all births and joins

**Found by** the review at `ac880b5`.

**Seen.** With a running peer whose invite had expired, or that was expelled, had a full disk or a slow line, nobody could cross to a new
island or join.

**Cause.** A birth asked whoever had answered its lookup, needed all of up to five, and gave them 700 ms.

**Fix.** Those who are known to be unable are neither asked nor waited for, and among few neither are the unadmitted. After 700 ms the other
candidates are asked too. After 1.4 s a majority of those who could answer will do, or one of two. Late answers count for five seconds.

**Tests.** The four in `births::` whose names have `stop_no_birth` or `stops_no_birth`.

**Cost.** A silent peer delays each birth in a small world by 1.4 s, and the cell begins without it.

# 207. An epoch carried the new era into the end that was given up

**Found by** the tester of [bug 196](bug-196-given-up-voter-takes-the-era.md), once, and by reading. A developer confirmed it.

**How it showed.** Four of five voters accepted a loss. One of them missed the election, and later met only the fifth, who had the only vote in the lost end. It raised his epoch, he elected
himself in the new era, and his history passed for the one that went on. A lost end that counted the candidate as a voter took the era from its canvass.

**Cause.** Raft lets any message raise an epoch: a refusal, an acknowledgment, an answer to an unconfirmed member. Bug 196 closed those ways one by one.

**Fix.** One rule for all of them, in `group/src/era.rs`. A member is in an era only with a log that has an entry of it, or that has no roster which the accepted log lacks. So every first
election of an era is among the same voters, and Raft lets only one log go on.
- A log that has a roster of the lost end never takes the era. Its answer, confirmed or not, sends back one that has accepted the loss but knows of no entry in the era: that is an old disk again, and takes the longer log.
- An unconfirmed member that takes a log takes its holder's era with it, and keeps no later one.
- A voter that was away fetches a candidate's log before it votes in the candidate's era.
- A member between eras names its log's epoch in hints, and gives no promise for a thaw.

**Tests.** The group's `eras::`. `each_era_has_one_history_whoever_accepts_a_loss_and_whoever_returns` (gone since `ef464858`) draws losses, votes and returns at random among two to seven peers.

**Cost.** If too few have accepted a loss to elect, and the lost end then turns up with other voters than theirs and cannot do without them, their word is void. They wait as any
old disks do: for a majority of the other voters, and perhaps for the word once more.

# K54. A voter gives a rebooted member a false log

**Found by** a review of what a liar can do. **Mended in part:** the member no longer commits on that voter's word.

**What no design with majority quorums can do.** A, C and E have saved an entry. C's disk goes back, A is away, and E hides the entry. B, C and D see a run in which it was never saved, and four of five must go on.
An old disk and a liar are two faults in a quorum that has one to spare.

**Not covered.** That is about hiding an entry, and the row is mostly about inventing one.

- A rebooted member takes the longest log that any voter offers. Among four voters or more it now takes the commit index only as far as certificates show: the checkpoint, and the last change of voters.
  The restart model needs that much (`AdoptCommit`), and no more. A later coordinator's entries replace the false ones. One of their own epoch raises `forked`, and the member may also win an election with them.
  The entries themselves cannot be refused without refusing an honest majority. A saved entry may be held by only one of those who answer, and a member that waits for a second holder, or keeps only the tip as a bar to its vote, freezes the cell.
  A mandate shows who was elected, and not what it proposed. That would take its signature on every entry.
- A peer that has lost its replica takes one from any admitted friend. It could ask two, where two are online.
- A log of the first release has no certificates, and a false seat can have a true one's number. Neither follows from majorities.

**Tests.** `liars::a_rebooted_member_commits_no_entries_…` failed before. `nor_does_it_log_them` is expected to fail.

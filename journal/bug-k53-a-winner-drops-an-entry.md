# K53. A lying winner drops a saved entry

**Found by** [the design of mandates](mandates.md). **Not mended,** and no code was tried.

**Why no design can, with majority quorums in an odd group.** A, B and E have saved an entry. A and B are then cut off, and E asks C and D for their votes, with a log that lacks it.
C and D see exactly what they would if the entry had never reached an honest E, and so was never saved. Promise 4 says that they then go on.

**Not covered.**

- The way out after 12 s in which every winner was refused. An honest holder is in reach there. Its word cannot be told from a liar's claim of an entry that never was, but only because entries and acknowledgments are unsigned.
- For the same reason, the case in which exactly one honest holder is in reach.

**Test.** `liars::a_winner_cannot_drop_a_saved_entry_whose_honest_holders_are_cut_off` is expected to fail. No test shows the other two cases as failures.

# K101. A majority waited for an arrival's source, or took the arrival unchecked

**Found by** a review of the known issues.

**How it showed.** A follower took an arrival on the word of its sender and one more voter. If the endorser alone held the entry, it was both. The majority then waited ten seconds and yielded,
which a liar could use too: in a story, a needed liar got an invented avatar into the others' logs.

**Cause.** The proposer's word was not in the entry.

**Fix.** From rules 19 on, an entry with imports ends in the proposer's countersignature. It and the endorser must vote in the applied configuration and in any that is logged. An entry that was logged among fewer than five needs neither.
The model `arrivals` holds, and fails without any one of those rules. A yield no longer lets such an entry pass.

Checking at apply was considered. It needs the voters in the state, and would take them from the very entries that are in doubt.

**What is left of the yield.** Entries of earlier rules, changes of voters, and a stretch of the log that a follower's certificates skip. It asks for those certificates, but the sender may lack them too. No test covers that stretch,
nor an arrival between the proposal of the switch to rules 19 and its commit.

**Cost.** 97 bytes and a signature for each entry with imports. It is verified only where the sender is no second voter.

**Tests.** `doubted_entries::a_majority_takes_an_arrival_that_only_its_endorser_holds` now allows 8 s and not 30, and `forged_entries::a_coordinator_whom_the_majority_needs_…` is new. Both fail with the proof turned off.
`doubted_entries::under_earlier_rules_it_has_to_yield_first` keeps the old story.

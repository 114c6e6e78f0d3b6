# K26. A voter that had missed a thousand epochs was slow to catch up

**Found by** reading.

**How it showed.** In a story, a bare majority with such a voter had no coordinator after a minute.

**Cause.** No word raised an epoch by more than 32, however many gave it, and each fellow's word counted only every few seconds.

**Fix.** The bound is counted from the latest epoch that a third of the voters have shown, or two that the rest cannot do without. Such voters could already raise it as often as they liked. A member that meets the bound asks the others for their epochs.

**Test.** `long_absences::one_that_has_missed_a_thousand_epochs_makes_up_a_majority_within_seconds`.

**Cost.** Two liars among five or six voters, three among nine, or two that are needed, can use up the epochs with one message each.

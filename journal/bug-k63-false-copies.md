# K63. A false copy replaced a good one for good (mended in part)

**Found by** a reader of the code, which is a model.

**Cause.** Copies are ranked by epoch and index, and one host's word gave both.

**Fix.** A peer keeps the tips by host. While four hosts of a cell answer, it takes no copy beyond the second greatest epoch, or over 4,096 entries beyond that host's index.
A host counts for three rounds after its last answer. In a dispute all are asked afresh every thirty rounds, since none says that it has given up a seat.

We did not let a replica or the hosts' word displace a copy that is already kept: after a rollback that copy may be the only true one.

**Cost.** A copy may be a round late after an election. In a frozen cell with four hosts online, what only one of them has applied in a later epoch is not copied.
A peer that hosts every cell now asks for changes too, if it lacks anything.

**Tests.** `a_copy_that_no_true_one_could_replace_is_not_taken` fails if the limit is taken out. It makes a round's requests itself, so the node's one call is not under test. `inquiries/ceilings.rs` tests the way out.

## What is left

Copies are redacted, so no certificate covers them. One with a likely tip is taken, and stays until the cell has passed it. `refound` takes a host's word as before. `backup` takes only [images that a majority has signed](bug-561-cuts.md), but for a cell that misses the cut.
Fetching each copy's hash at one index from a second host would end that, and was not built. `nor_is_one_with_an_entry_that_was_never_proposed` is expected to fail.

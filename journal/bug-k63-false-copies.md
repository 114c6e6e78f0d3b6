# K63. A false copy replaced a good one for good (mended in part)

**Found by** a reader of the code, which is a model.

**Cause.** Copies are ranked by epoch and index, and one host's word gave both.

**Fix.** A peer keeps the tips by host. While four hosts of a cell answer, it takes no copy beyond the second greatest epoch, or over 4,096 entries beyond that host's index.
A host counts for three rounds after its last answer. In a dispute all are asked afresh every thirty rounds, since none says that it has given up a seat.

We did not let a replica or the hosts' word displace a copy that is already kept: after a rollback that copy may be the only true one.

**Cost.** A copy may be a round late after an election. In a frozen cell with four hosts online, what only one of them has applied in a later epoch is not copied.
A peer that hosts every cell now asks for changes too, if it lacks anything.

**Tests.** `a_copy_that_no_true_one_could_replace_is_not_taken` fails if the limit is taken out. It makes a round's requests itself, so the node's one call is not under test. `inquiries/ceilings.rs` tests the way out.

## A second host confirms each copy

A copy with a likely tip was still taken, and stayed until the cell had passed it. Now the peer asks the cell's voters for a digest of the copy's checkpoint and entries (`backup/digest.rs`).
It keeps as much as two of them have, so a forged last entry costs only that entry. That is one more round trip for each copy that is fetched, and none for a cell that the peer hosts.

A plain yes or no was tried on paper. It would refuse every copy of a frozen cell whose hosts end at different entries. A digest of the replayed state would not need equal checkpoints, but costs each host a replay.
`nor_is_one_with_an_entry_that_was_never_proposed` was the expected failure.

## `refound` asks the cells that run

It took any friend's copy that claimed to be the newest. It now takes a cell that has a coordinator from that coordinator, if a second host's digest agrees, and leaves out every friend's copy that claims as much or more (`node/src/backup/running.rs`).
`a_friends_false_copy_of_a_cell_that_runs_is_left_out_and_named` shows it.

To demand two hosts for a frozen cell too was tried on paper. An action that five of nine have saved may be with only one of the four who are left, so that loses saved play in worlds with no liar.
Comparing friends' copies of equal age gains nothing, since a liar would claim one entry more.

## What is left

Copies are redacted, so no certificate covers them. Where one host of a cell is online, its word is all there is. `refound` takes a friend's word for a frozen cell, since that friend may have the only copy, and for an older state to which a cell must go back.
`backup` takes only [images that a majority has signed](bug-561-cuts.md), but for a cell that misses the cut.

**Expected to fail:** `misfits::one_false_copy_of_a_frozen_cell_does_not_outweigh_two_true_ones`. It shows the frozen cell, and not the other cases.

# 129. One writing froze a pair for good, if one of it was at its `--max-disk`

**Found by** a tester of the fixes of [45](bug-45-short-murals.md) and [90](bug-90-bystander-at-full-hosts.md), which had widened it from long writings to all.

**Seen.** A full voter restarted while the other kept trying to write twelve bytes. From then on nobody could even chat, and restarting both did not help.

**Cause.** A full voter ignored a costly entry for ever. An entry cannot be withdrawn, only the voter that has it can be elected, and nothing is committed behind it. So all
rested on the coordinator never proposing one. By reading, it could: it checked for room only once it had a keeper, which comes a moment after its election, and
a ballot could overtake the voter's word that it was full. The simulator showed another way: a learner may be a moment behind when it gets a vote, and a full one never made that up.

**Fix.** *A full voter takes an entry that an earlier coordinator failed to commit* (`Message::inherited`). A coordinator that commits nothing resigns, so whatever slips through, by
whatever way, holds the cell up for one election. Those who have every committed entry are a majority, and lack only such entries. After an epoch that
committed nothing, it also takes committed entries, if it lacks at most 64. The first two ways in are closed as well, since each such entry takes some of the room above the brim.

**Tests.** `costs::a_writing_that_was_under_way_when_room_ran_out_does_not_freeze_the_cell` and `a_writing_that_was_saved_just_before_a_full_peer_got_its_vote_…`.
`a_full_voter_is_given_no_writing_…` is the tester's scene, but the simulator does not hit its race.

**Cost.** At an election a full voter may take the writings that were under way, even if a majority could do without it. The disk's own limit still holds.

**Left.** A cell that needs a voter who is further behind, and has no room to catch up, waits for another voter or a higher limit (L16).

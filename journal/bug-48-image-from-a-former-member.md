# 48. One message of a former member hung a fellow, or filled its disk

**Found by** the review at `ac880b5`.

**Seen.** An expelled peer sent an image to a member id that it still knew. The victim fetched all the chunks that it named, and took two
minutes over a list of half a million.

**Cause.** `Images::admit` ran before the group had looked at the sender, and pinning takes a time that grows with the square of the list.

**Fix.** An image is dropped unless the group may listen to its sender, and one that claims a later roster must come from an admitted peer. No
image, invitation or deposit may name more than `game::MAX_CHUNKS`, whoever sends it.

**Tests.** `outsiders::a_former_member_cannot_fill_a_fellows_disk_with_the_chunks_of_a_snapshot` and
`a_snapshot_of_more_chunks_than_a_cell_can_have_is_not_looked_at_whoever_sends_it`.

**Cost.** A game's cell may keep 16,384 chunks. Driftmoor's keep under 1,000.

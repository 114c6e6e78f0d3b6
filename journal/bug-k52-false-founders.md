# K52. A coordinator names false founders for an unborn cell

**Found by** a review of what a liar can do. **Not mended:** the attempt is `9420a277`, and it is reverted.

**How it shows.** The root's coordinator commits the births of all its unborn children, and stops lying. Twenty seconds after a player sails to one, it still has no coordinator.

**Cause.** `CreateChild` counts on the coordinator's word, and a birth is final.

**The attempt.** Each founder signed for the seat that it had prepared. Under rules 19 a new command carried those signatures and the founders' lineages, every replica checked them as it applied it,
and `CreateChild` was ignored. No follower held anything back.

| trial | result |
| --- | --- |
| The lie `forge_founders`, with a founder who does not exist | Stopped: the cell is born |
| The lie `found_alone`: the liar names itself, with its true signature and lineage, and never takes the seat | **The cell is as dead as before** |
| The 15 stories of `births.rs`, and 16 seeds of the swarm | Pass |

So the liar needs no guests, nor any more effort than before. The gain is only that the dead cell's record names it. The price, by the sizes of the fields, is 97 bytes for each founder and 192 for each invite above it:
2.6 KB more for a birth among the founder's own guests, and 18 KB ten invites deep, to each of eight followers while a traveller waits. We took it out.

**Why no count of founders can be asked for there.** Applying sees the cell's state and the entry. It sees neither the voters nor who is online, and a player who is alone must be able to found a cell alone.

**What a fix needs,** none of it tried:

- A second voter's signature on the founders, as an arrival has. Only a follower knows who votes, so it would have to hold the entry back. A liar with guests would still pass, as in [K57](bug-k57-a-coordinators-own-guests.md).
- A certificate with `Wake`. By reading, any voter of the parent can have seats prepared and woken with no commit at all.
- Proof with `Settle`, and of addresses. By reading, a liar can have true founders forgotten before they have woken, or log them at false addresses.

**Tests.** `lying_voters::a_coordinator_cannot_leave_an_unborn_cell_dead` and `nor_by_naming_itself_as_the_only_founder` are expected to fail.

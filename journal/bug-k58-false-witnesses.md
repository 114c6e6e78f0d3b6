# K58. False witnesses (open)

**Found by** a reader of the code, which is a model.

**How it shows.** Among six friends, one delivers an invented avatar in the name of an unborn cell. `a_guest_among_a_few_friends_cannot_deliver_in_the_name_of_a_cell_that_it_does_not_host` is expected to fail.

**Why no count mends it.** A receiver that has never known a cell learns its voters from peers near the key. Any number of witnesses that an honest group can muster, a guest with that many keys can too.
And an honest group may have one voter, which must be able to deliver.

**What would.** A chain of certificates from the root's founding, through each birth and each change of voters, with each first delivery. That argument does not rule it out. It needs signed founders, which stored worlds lack, and was not attempted.

**Tried, and not kept.** A world of nine or fewer no longer believed one witness at once. No avatar arrived, even when the liar insisted for 60 s.
But four tests of `small_worlds` failed, which pass without it: an honest friend had nothing saved within 5 s. One is `the_first_sail_to_a_new_island_is_not_refused_because_friends_are_away`.

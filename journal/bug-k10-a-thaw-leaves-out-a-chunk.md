# K10. A thaw leaves out a chunk that an absent voter has

**Found by** a review of the known issues. **Not changed.**

It takes a page or mural that all six promisers lack, and that none of their logs can make. The chunk stays named in the cell, and the new group raises `chunk_lost` and goes on asking for it.

We meant to have a returning voter offer it sooner than it becomes an orphan. The test for that passed without the change, so the change was dropped: a voter that came for 25 s had its chunk fetched.

No thaw can have bytes that are only on a disk that is away. It could wait for that voter, but then one damaged page would keep every avatar in the cell frozen, and the page would be no less absent.

**Tests.** `thaws::that_voter_need_stay_no_longer_than_one_who_promises`. `thaws::a_successor_has_that_chunk_while_its_only_holder_is_away` is expected to fail.

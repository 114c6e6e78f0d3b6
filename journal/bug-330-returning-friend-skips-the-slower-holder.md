# 330, K24. The slower of two holders was never asked

**Found by** a tester, which is a model, on real processes. K24 had been seen in one trace.

**How it showed.** One bit had flipped in a mural on the faster holder's disk. A returning friend got no vote for 40 s, or in a large world for as long as it was watched.

**Cause.** The slower holder was asked only for a chunk that every good holder lacked, and it was itself among the good. Nor was the faster asked again, though it had mended its file.

**Fix.** A second-best holder is asked for what all *other* good holders lack. A lack is forgotten after 15 s.

**Test.** `laggards::a_chunk_that_the_faster_of_two_holders_lacks_is_fetched_from_the_slower`. The forgetting has no story of its own.

**Cost.** One more question every 15 s for each chunk that a holder lacks, while the copy lasts.

# 325. A far voter stopped taking entries

**Found by** a tester, which is a model, on real processes.

**How it showed.** One of three friends was 100 ms away while another saved 14 MB of murals. When the third quit, the island froze with two of three voters online.

**Cause.** Each call for a checkpoint replaces the last, so a follower that is behind reaches none. At 8 MB of log it dropped every entry with a mural, and waited for a checkpoint that it could no longer make. The coordinator kept entries for it, and so sent no snapshot.

**Fix.** Such a follower asks for a snapshot, unless it only waits for its own disk.

That was not enough. At twice the distance the follower had not reached 8 MB yet: it got its 800 entries at two a round trip or fewer, and the cell saved nothing in the 30 s watched.
A wider window did not bring that under 30 s, and was taken out. Now a coordinator that cannot commit without such a voter sends it a snapshot, if the state is shorter than the entries that it replaces.

**Test.** `laggards::a_far_voter_that_falls_many_megabytes_behind_catches_up` and `so_does_a_farther_one_as_soon_as_the_majority_needs_it`.

**Cost.** A snapshot each time.

# 4. Cells were born with one voter among twelve peers

**Found by** the review at `ac880b5`.

**Seen.** A client asked about 250 unborn cells at once. Some 70 were born on their parent's coordinator alone, and were lost with it.

**Cause.** The overlay answered the 129th lookup with nobody, and a birth took that for an empty world.

**Fix.** Such a lookup is now `Refused`, which no part takes for an answer: a birth or a search looks again. Nor does a birth rest on its
lookup alone. Among fewer than twenty peers it also asks all in the routing table and its parent's voters. Among more it wants nine answers.
A coordinator that cannot reach its majority chooses no founders.

**Test.** `births::a_burst_of_lookups_has_no_cell_born_on_a_few_disks`.

**Cost.** In such a burst, births wait for their turn.

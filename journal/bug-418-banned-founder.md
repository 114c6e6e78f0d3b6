# 418. A banned key founded a successor

**Found by** a tester, which is a model, in a check of suspected faults.

**How it showed.** `refound` succeeded under a ban, and an earlier successor of that key was still advised.

**Cause.** Three places asked only the expulsions.

**Fix.** They ask `Lineages::standing`, with the date. The notice of a banned key's successor is hidden and not deleted, so it returns when the ban ends.

**Cost.** None seen.

**Test.** On processes, `successors::a_banned_key_founds_no_successor_…`. Both of the tester's cases hold.

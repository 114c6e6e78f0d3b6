# 570. The atlas called all well after a majority had died

**Four causes.** The age of the count was printed as it came, and never grew. The page counted every ten seconds. A voter called its cell frozen only after eight more.
And without a local world's launcher, a voter was drawn as alive unless a cell waited for it.

**Fix.** The age runs on. The page counts again when a partner goes or comes, and meanwhile lists the cells that its own peer sees stopped, in place of the green line. A voter that has been
in touch calls its cell frozen as soon as it misses a majority. `status` names each cell's `voters_down`, and a voter that this peer does not watch is drawn grey.

**Rejected:** always counting every two seconds. In a small world each count asks every peer.

**Left.** A death takes some seconds to notice. In a large world a count serves for 45 s, and says how old it is.

**Tests.** `atlas.test.ts`, "with no launcher to tell it", which failed before, and `overview::among_friends_a_cell_shows_as_frozen_…`.

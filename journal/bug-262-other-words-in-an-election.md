# 262. Three other words locked a player out during an election

**Found by** a tester of [244](bug-244-lock-out-during-an-election.md)'s fix, with an altered peer among real ones.

**How it showed.** While an island's coordinator was being replaced, a guest without a seat answered in its name: with a welcome that contradicted what the player had seen, with a later era, or with a lead to an unborn cell. The player was out until she restarted.

**Cause.** Only `Forked` and `Fenced` were held to be final, but a welcome and a lead can end a session too.

**Fix.** `Host::gainsays` has those wait for the election as well.

**Test.** `pretenders::nor_by_saying_so_while_the_cell_elects` now also tells her that her avatar is nowhere, and elsewhere. It fails without the fix. The false welcome is in no story.

**Cost.** A player whose replica has been left behind, among fellows who are online, may be let in up to ten seconds later.

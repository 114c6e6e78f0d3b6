# Bug 460: only the nearest followers were asked to endorse

**Found by** CI. In `doubted_entries::voters_who_are_behind_take_an_arrival_whose_endorser_came_and_went_meanwhile`, where only one follower hears requests to endorse, the traveller did not arrive within ten seconds.

**Cause.** In the trace, that follower never looked for the source's signers. The rest is by reading. A coordinator asks one follower each time the source repeats a delivery: the nearest that it has not asked in five seconds. The source slows down to one repeat in four seconds. From then on the nearest two take turns, for as long as that coordinator lasts.

**Fix.** If a delivery waits, and a follower has left a request unanswered for two seconds, all the others are asked. A crowd's coordinator still asks one at random.

**Cost.** In that state each follower may dial the source's witnesses.

**Test.** That story, unchanged.

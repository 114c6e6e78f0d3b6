# 1398 and 1427. A visitor found no door, though one had room

## 1398: it knew only the paused door

**Found by** a tester (a model): `doors::visitors_of_nearly_full_doors_…` failed in 5 runs of 13, with an action that had no answer for 60 s.

**Cause.** It is 1252. A link names one door, and a door asks its peer for the others once a second. The test's first three visitors come within that second, so their welcome named no other door, and `f4146539` never told them later.
Load was a false lead: on one starved core the set-up takes over a second, and five runs of five passed.

**How we know.** The test now prints what the visitor knows when it fails. Against the program of `f4146539`, four runs of four failed, and each visitor knew only the paused door.

**Fix.** [`door_others`](doors.md#when-a-full-door-falls-silent-762), which was there already. With it the test passed fifty times of fifty. `a_visitor_goes_on_through_a_door_that_opened_after_it_came` shows the case without a race.

**What is left.** A door that vanishes within a second of meeting another may not have told its visitors of that one.

## 1427: it never went back to a far door

**Found by** a tester (a model) with the real page, and by reading the clients for 1398.

**Cause.** After a refusal, both clients leave out the door that they last lost, so that a full door is asked again soon. That door gets a head start of 500 ms in the next round, and no more.
So if it always answered later than that, and later than a full door, it was never entered again. The page did so even if its connection had only dropped.

**Fix.** Only a door that fell silent is left out, and only for 15 s.

**Cost.** Once a door has been silent for that long, each round waits 6 s for it, so a full door is asked every 7 s. A far door that did fall silent is entered up to 15 s later than it could be.

**Not taken.** Keeping the call to the silent door open from round to round would have neither cost, but both clients make a new line for each round.

**Tests.** Two in `web/test/doors.test.ts`, in virtual time, and `doors::a_visitor_goes_back_to_the_door_that_fell_silent_…` for the Rust client.

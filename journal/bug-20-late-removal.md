# 20: a change that was logged as the majority went

**Found by** the review at `ac880b5`.

**How it showed.** One voter of three, five or nine died, and 0.3 s later enough others to take the majority. The first came back, so a majority ran. It committed
that voter's removal, and was then only half of the group. Demotions and promotions did the same.

**Cause.** An odd group logged a change as soon as it was chosen, and whoever is elected must commit all that is in its log.

**Fix,** in `group/src/change.rs`:

1. **A roll call before every change of voters.** A majority of the voters before *and* one of the voters after must acknowledge an entry that was proposed after the
   change was chosen. That leaves the deaths in the next round trip.
2. **An undo for those.** A coordinator that applies a change from an odd group to an even one remembers its reverse, until a majority of the new voters has acknowledged the change.
   If it resigns before that, it logs the reverse, and is elected *ahead* by it, by the majority that it had. No entry need lie between the two changes, since no third roster comes into use.
3. A removal has no reverse, so an odd group first demotes a voter that it sheds, and then removes the learner.
4. A pair that has just been one or three may go ahead to that again. The restart rule already does not count on such a pair.

The model check has the undo and the fourth point, in new scenes of one, two and three voters, in some of which another coordinator goes on to a third roster. Two more held when they were run once, and are
too slow to keep: a pair that goes on down to one (3 million states), and a promotion that is undone (12 million). A scene of five voters did not finish in six minutes.

Dropping the uncommitted entry when its coordinator resigns would be simpler, but does nothing where that coordinator is among the dead.

**Tests.** The group's `votes::` stories, and `a_cell_resumes_with_a_bare_majority_whenever_the_rest_went`. Seven stories assumed that a change is logged at once.
They now let the roll call pass before they hold messages back, and assert what they did.

**Cost.** One more commit for a change in an odd group, and another to remove the demoted. A repair takes six commits where it took four.

**What is left.** A coordinator that dies or is deposed after it has applied the change, and before it resigns, logs no undo. The change is then committed, and the even group is the cell's group.
A group of eleven that drops a spare voter removes it in one step, which has the roll call and no undo.

# Bug 41: an invite named nobody who could be called

**Found by** the review at `ac880b5`.

**How it showed.** In swarm seed 2020270668 and in the gate's `own/day-and-night`, a guest never got in. Its invite named open peers that had left
for good, and hidden ones.

**The cause.** A hidden peer looks open until it has found out otherwise. `best_contacts` put all such peers before any that were away, even those
known to be open, so a few newcomers filled the invite.

**The fix.** Two of the five places go to the best peers that are online. The others go first to peers that are known to be open, or serve as
somebody's go-between, whether they are here or not.

**The test.** `an_invite_names_open_peers_that_are_away_before_newcomers_who_may_be_hidden`. The seed is kept in the swarm's `tests/failed/`.

**The cost.** An invite may name three peers that are away where it would have named open ones of unknown reach.

**The day and night.** That fix did not get its guest in. At 5,887 s the last open peer had just left, and the three open peers in the invite never
came back. Five addresses can all be dead, as the README says, and a real guest then has the DHT. So any scenario may now have the simulator's model
of it (`network.rendezvous`), and this one does. The swarm's large worlds still have none.

The simulator still starts hidden peers at their outside address, so they learn later than real ones that they are hidden. That makes it harsher than life.

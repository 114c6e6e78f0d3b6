# 232. `expel` took a fellow guest too, and let an only guest come back

**Found by** a tester of admission, among real peers. The first part came with the fix of bug 179.

**Seen.** Bo and Cy came by a long invite while its cell was silent. `expel Bo` named only Bo, and seconds later Cy was expelled for good.
The other way, an only guest came back with a new key if the signer had restarted before any cell recorded the invite.

**Cause.** The review decided afresh, from the cell's list and from whom the peer had met in its present run. What the signer had known, and had told its player, was not kept.
Two more faults lay beside it. A cell turned away a fellow whom it had not recorded, since the invite was closed. And it admitted whoever first brought it the permit of a closed invite.

**Fix.**

- The signer decides when it signs. A guest with a known fellow goes alone, and is never reviewed. One without goes with its invite, at once if the cell answers.
  Otherwise the expulsion is signed *to review*, and the invite follows unless the cell has recorded another guest.
- The signer notes on its disk the fellows whom the cell may lack, and has them recorded (`InviteRequest::Spare`).
- A closed invite's permit is recorded, but admits nobody.
- `expel` names the guests who stay, or says that any other key of the invite goes too.

**Tests.** In `invitations::`, `a_fellow_guest_whom_only_the_signer_has_met_is_never_expelled_with_another`, `an_only_guest_goes_with_its_branch_though_no_cell_ever_recorded_its_invite`
and `fellow_guests_whom_no_cell_has_recorded_play_on_and_their_invite_admits_nobody_else`.

**Cost.** A new request and a new record. A spared guest who reaches the cell before the signer does is turned away until the signer has. While the cell lacks the invite, the signer asks it once a minute.

**Left.** A guest of a long invite whom neither the cell nor the signer's running peer has met cannot be told from a new key of the expelled, and is treated as one.

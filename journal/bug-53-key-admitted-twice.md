# 53. A key that was admitted twice escaped `expel`

**Found by** the review at `ac880b5`. After a key had moved to a new folder, `expel` called it ambiguous, or said that it was expelled while it played on.

**Cause.** An expulsion names a guest of one invite, and `Tree::find` took a key's two places for two players.

**Fix.** The command expels a key from each of its places below the signer. The peer follows a guest to the invite that it now shows, so the page does too.
Where that invite is not below the signer, both say that the player plays on, and the command fails.

**Test.** `invitations::a_key_that_came_by_two_invites_is_expelled_from_both_or_said_to_play_on`, on processes.

**Found again** by the outside check at `ef1b06a`, about one time in twenty. An expeller that had met the key only before it moved still said "Expelled". The command then read the whole tree of invites
(`invitations::so_it_is_if_the_expeller_has_met_it_only_before_it_moved`). The check saw what that cost: with all cells silent, `expel` took 24 s where it had taken 12.

**And again** at `e272109`. The command did not ask whether it had read all of the tree, so it said "Expelled" if the cell that keeps the other invite was silent. The page still went by the last meeting.

**Fix.** The rule has one home, in the peer (`admission/forecast.rs`), and both ask it with a new request, `forecast`. It names who goes and who stays, and says whether it has read the whole tree. If not, the expulsion is signed all the same and
the command succeeds, but it says "Out, unless they also came by another invite", and the page says that it could not check. The rule goes by lineages, so the guests that a moved key has at its new place are no longer counted among those who go.

**Tests.** The stories in `forecasts`; `invitations::nobody_is_called_expelled_while_the_cell_of_its_other_invite_is_silent`, on processes; and one of the page in `web/test/invitations.test.ts`.

**Cost.** The API has a new request, and a guest has a new field, `has_moved`. Every expulsion reads the whole tree, for 10 s at most, so in a large world it always has the caveat. With all cells silent `expel` takes 16 s.

**What was left** is [bug 291](bug-291-unrecorded-move-escapes-expel.md).

# 53. A key that was admitted twice escaped `expel`

**Found by** the review at `ac880b5`. After a key had moved to a new folder, `expel` called it ambiguous, or said that it was expelled while it played on.

**Cause.** An expulsion names a guest of one invite, and `Tree::find` took a key's two places for two players.

**Fix.** The command expels a key from each of its places below the signer. The peer follows a guest to the invite that it now shows, so the page does too.
Where that invite is not below the signer, both say that the player plays on, and the command fails.

**Test.** `invitations::a_key_that_came_by_two_invites_is_expelled_from_both_or_said_to_play_on`, on processes.

**Cost.** A guest in the API has a new field, `has_moved`. For a guest that the peer has not met lately, the command reads the whole tree of invites.

**Found again** by the outside check at `ef1b06a`, about one time in twenty. An expeller that had met the key only before it moved still said "Expelled". The command now reads the whole tree for such a guest too, so for nearly
every expulsion (`invitations::so_it_is_if_the_expeller_has_met_it_only_before_it_moved`). The page does not, and may say so wrongly until its peer has met the new folder.

# 1251, 1246, 1324, 1327: a page passed for its key's peer

Found by testers (models), with real peers and doors.

| bug | how it showed | test |
| --- | --- | --- |
| 1251 | While a key played in a page, its dead laptop counted as a live voter. One more death froze the world. | `an_open_page_does_not_keep_its_keys_dead_voter_up` |
| 1246 | A key whose peer votes could not play in a page, nor could a door's owner at her own door. | `a_key_plays_in_a_page_while_its_peer_votes_and_even_at_its_own_door`, `doors::the_key_that_runs_a_door_plays_through_it` |
| 1324 | Visitors counted as updated peers, and carried `patch --release` past hosts that lacked it. | `visitors_are_not_counted_among_the_peers_that_run_a_release` |
| 1327 | A banned visitor was left "joining". | `a_banned_visitor_who_comes_again_is_told_so_at_once` |

**Cause.** A visitor's peer had its player's id, and links, liveness and counts are kept by id.

**Fix.** [It has an id of its own](a-key-is-not-a-machine.md#who-a-visitor-is). 1324 had been mended by a special case before that.

**Cost.** A hash for each visitor's link. No attempt failed.

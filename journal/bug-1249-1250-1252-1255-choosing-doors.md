# 1249, 1250, 1252, 1255, 1420, 1449: pages and peers chose their doors by old news

Found by testers (models), with real doors.

| bug | how it showed | cause | test |
| --- | --- | --- | --- |
| 1249 | A page moved to an expelled player's door. | Its list only grew. | `web/test/doors.test.ts` |
| 1255 | New links named a dismissed moderator's door. | Trust was stored. | `a_door_is_in_links_for_just_as_long_as_its_owner_is_a_moderator` |
| 1252 | A page never heard of a later door. | Only the welcome named doors. | `a_visitor_goes_on_through_a_door_that_opened_after_it_came` |
| 1250 | Nobody left a door that had lost its UDP. | A door was judged by its pulse alone. | `a_peer_without_udp_leaves_a_door_that_has_lost_its_own` |
| 1420 | The first mend of 1250 dropped a visitor at every crossing. | A door took a short wait for being cut off, and hung up. | `a_door_that_hosts_every_cell_alone_sends_no_visitor_on_at_a_crossing` |
| 1449 | A successor's link named a door of the old world. | It inherited the doors with their trust, and now does without. | `a_successor_offers_visitors_no_door_that_has_stayed_in_the_old_world` |

**Fix.** [Trust is judged anew, and the page follows its door](a-key-is-not-a-machine.md#which-doors-are-trusted), where the failed attempt is too.
A door whose visitor has been held up for 3 s, and has heard nobody else, now only says so. The page leaves once another door answers. A peer without UDP tries the next door on the same sign.

**Cost.** While the world is frozen, such a page calls the other doors every 3 s.

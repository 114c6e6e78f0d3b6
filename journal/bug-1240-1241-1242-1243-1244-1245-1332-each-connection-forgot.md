# 1240 to 1245, 1332 and 1421 to 1423: each connection of a page forgot the last

Found by testers (models), with real doors, the page's own code and Chromium.

| bug | how it showed | test |
| --- | --- | --- |
| 1240, 1423 | A phone that woke, or a Rust `Visit`, logged in again by itself, and put the newer device out. | `a_page_that_comes_back_after_a_later_login_neither_acts_nor_posts_nor_logs_that_out`, `doors::a_visit_that_another_has_replaced_stays_so_at_its_next_door` |
| 1241 | The late first message of a connection that the page had given up ended its present one for good. | `a_visit_is_ended_only_by_a_later_connection_of_the_same_page` |
| 1242 | A reconnect swapped open actions. | `a_reconnect_keeps_the_order_of_actions_whichever_is_repeated_first`, and `web/test/client.test.ts` |
| 1243 | Another door showed an older island and mailbox. | `a_door_that_lags_shows_a_visitor_no_older_island_or_mailbox_than_it_has_seen` |
| 1244 | No new invite pardoned an expelled browser. | `a_new_link_pardons_an_expelled_browser_and_its_old_one_does_not` |
| 1245, 1332 | An approved visitor was on probation again after each reconnect, or stayed so for minutes. | `visitors_hear_of_their_approval_within_seconds_and_have_it_at_once_at_their_next_door` |
| 1421 | An action that was meant for one island landed on the next. | `an_action_that_was_meant_for_the_last_island_is_not_done_to_the_next_after_a_reconnect` |
| 1422 | A change to the page's memory, which was never released, made the stored one unreadable. | `releases_files::the_memory_that_its_page_kept_has_the_visitors_lineage_whereabouts_and_mute` |

**Cause.** Each connection was a new login, by a peer that knew little more than the player's lineage.

**Fix.** [The page is the disk, and keeps its login](a-key-is-not-a-machine.md#what-a-reconnect-is), which also has the cost. The stored memory keeps its encoding, and all that is new follows it.
A door tells connections apart by the page's name and by when it welcomed them. A visitor on probation asks its door for the approval, and keeps the link in reserve for a pardon. No attempt failed.

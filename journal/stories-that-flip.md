# Stories that fail when the timing shifts

At `922d9bab`, a home answered its players during the first election of every simulated world. That was too wide a fix of 346, and was narrowed to frozen homes.
It was harmless, but it gave every story another run, as a new seed would. These then failed, and none has been traced. Each is a lead.

| story | its message |
| --- | --- |
| `custodians::promises_to_two_custodians_count_together` | not within 120 s: the cell is thawed |
| `lying_voters::a_coordinator_that_ignores_a_player_or_commits_nothing_…` | not within 5 s: p0 has something saved |
| `homes::a_crowd_whose_nine_hosts_fall_to_one_megabit_…` | not all play after 14 s, [despite the fix](bug-k35-entries-pile-up-beside-a-relief.md) |
| two of `laggards`, about the laptop | not within 120 s: its old log sleeps |
| two of `custodians`, about recruits | the scene is not set: the root was handed over |

About 1,140 of 1,506 tests had run. To replay one, check that commit out.

`limits::a_cell_that_outgrows_most_of_its_hosts_…` fails on three seeds of six at `1e4cb48e`. On two, a writing at the brim ends as neither saved nor overloaded. On the third, chat waits over 2 s.

Under Wine, at a load near 300, a peer once handed over all its cells at Ctrl-C and had not ended 90 s later. Wine's server then listed a process without handles, and a socket with a pending read.
That looks like [Wine's leak](installing.md), but it has not been traced.

## With the fixes of K14

Those add a few bytes to events and session requests, and a write at each player. These then failed, and are not mended. That only the timing is to blame has not been shown.

| story | what was seen |
| --- | --- |
| `repairs::a_busy_cell_on_the_thinnest_uplinks_replaces_four_voters` | The player had no outcome for 5 s, with no election. |
| `rushes::six_friends_who_sail_together_…` | Two of the friends got seats. |
| `rushes::a_rush_on_hosts_whose_lines_have_sagged_unseen_…` | On seed 3 the relief took 3.15 s. |

A fifth, `costs::nor_for_those_that_a_new_coordinator_…`, showed [a bug that is mended](bug-485-slow-election-after-a-refused-winner.md).

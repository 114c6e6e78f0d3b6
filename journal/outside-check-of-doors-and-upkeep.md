# Doors, upkeep and backups, checked at `02bd4bbc`

By a model that wrote none of the code. A debug build, on loopback, on 32 shared cores with a load of 60 to 160.

**No loss and no wrong history was seen.** Two faults of doors stopped play, and one of them gave a false reason.

## Method

The recorder of [the last check](outside-check-of-protocol-24.md), which is not in this repository, got these additions:

- Visitors, with a page of its own making that lends its key, seals letters and moves between doors. Half of its closes never reach a silent door.
- Cuts that drop all UDP of a pair, and peers that have none at all.
- Clients that stay away for 60 to 66 s.
- Backups into one folder throughout, of which one in five is killed.
- Successors of the slowest backups, and of partial ones. Their hosts are stopped seven times while cells are born and visitors return, and then every cell is read.

The checks of successors fail when an item or an avatar is doubled in the record, or an item or a writing is removed.

| seed | world | cells | actions | faults |
| --- | --- | --- | --- | --- |
| 78101 | 8 hosts, of which 3 are doors and 2 lack UDP, and 8 visitors | 330 | 5,927 | 25 |
| 78102 | 7 hosts on 4 Mbit/s | 413 | 3,475 | 23 |
| 78103 | A crowd of 40 hosts, of which 11 are replaced | 76 | 8,579 | 18 |
| 78105 | 6 hosts, of which 3 are doors, and 10 visitors, in storms | 34 | 4,245 | 48 |
| 78104 | 4 keys, each on 8 devices in turn, at 3 doors | | 3,577 | 35 |

The faults were kills, pauses, power cuts, reboots, goodbyes, cuts, bad links and slow disks, with five draws of an old disk and two of an empty one. No run was repeated. A first start was stopped within a minute, since its program was an older one.
The first four gave 1,742,358 cases of 88 rules. Ten more worlds, with 30,447 actions and 231 faults, ran on earlier builds of the same changes and lost nothing either.

## Verdicts

| promise | examined | verdict |
| --- | --- | --- |
| Saved means saved | 18,869 actions, 5,110 writings read back | Held |
| One history, and fresh views | 259,756 sightings, 8,662 fresh views | Held |
| Exactly one place | 90 avatars, 2,559 items | Held |
| No majority, no writes | 1,132 actions that were sent without one | Held. With doors, only stopped peers count against a majority, since TCP was never cut |
| It resumes with a majority | Every round of faults | It always did, once after 32 s. **Not met for visitors and new cells:** 780 and 781 |
| 300 ms without faults | 2,629 sightings | **Not shown:** 14 were later, up to 748 ms |
| Order, retries, one outcome | 15,401 pairs, 479 retries | Held |
| Letters arrive once | 2,156 | Held |
| A visitor is a full player, and hosts nothing | 4,678 actions in 204 visits, 409 of them repeated in another visit | Held, but for 780 |
| A new login fences the old | 351 actions of fenced devices | None took effect |
| The old login's goodbye logs nobody out | 20 visitors | **Not met:** 780 |
| An avatar whose clients have gone comes back as it was | 30 absences | Held |
| A backup is one cut, with all that was saved before it | 20 whole, 2 partial and 5 killed. Five whole ones founded successors: 2,824 items and 3,957 writings were due | Held |
| Each item and avatar is in a successor once | Those five and both partial ones: 3,578 items, 143 avatars, 49 stops | Held. Two cells that were in no backup could not be born: 781 |
| A goodbye takes two seconds, or twenty while needed | 14 | All within twenty, and 6 over two |

## Findings

**780: a visitor's earlier door stalls it for 23 s.** No fault is needed. A key plays at one door, comes in by a second, and the first page is closed.
In 2 of 10 cases the second page then saved nothing for 23 s, and was told `no_majority` while every host ran. It was 6 of 10 on an earlier build.
A door that is paused for 3.7 s does the same to 1 of 10 pages that move by themselves. In seed 78101 a visitor waited 36 s after such a pause, which fits and was not traced.
By reading, hosts went on preferring the session that had said goodbye until it idled out.

**781: after a door restarts, no cell can be born.** Its visitors are then in its routing table. With 2 hosts and 6 visitors, all 12 audits of new cells timed out, and sails to them were refused.
On an earlier build a newcomer could not join, since its home cell could not be born. By reading, visitors were asked to be founders, and their silence outweighed the hosts.

**Both were mended after that commit.** They were tried again on a working build of the mends, made two minutes before `3fe6cff3`. There the longest wait was 1.5 s after a close and 3.2 s across the pause, in ten cases each, and all 12 new cells were born.
One more world on that build (seed 78106: 6 hosts, 10 visitors, 3,599 actions, a successor) broke no rule, and nor did 32 more logins (seed 78107). The other runs were not repeated on it.

Smaller things:

- After a majority of seven had restarted, `status` listed a cell as waiting for an unknown cause for 6 s after it had begun to save. In that world of 400 cells, a peer's status once stayed unsettled for 116 s.
- 7 voters of 8 hosts were left in 98 of 738 groups at the end of seed 78101, where two hosts lacked UDP.
- Twelve players at three times the usual pace, on 2 Mbit/s, had 25 actions time out while their cell saved others'. That was an earlier build, and a second had 33. The build from before these changes had 92 with the same seed. Each was run once, on a busy machine.
- The checker also flagged 43 waits in seed 78103, all of peers on the minority's side of a partition, and an outcome after 12.2 s, while doors were being paused by turns. Those rules know of neither case.

## The changed tests, read a second time

Read against their diffs from `aeed8d94` to `579223a3`, and not run. These are looser:

| test | why |
| --- | --- |
| `repairs::a_cell_whose_play_fills_the_lines_…` | **Not listed.** The expected failure of 462 and 631 now expects "the scene is not set". So any fault that spoils the scene passes, and 462 is not tested. |
| `false_answers::a_player_who_is_sent_after_…` | One case of seven has become an expected failure, as its row says. That one joins two cases with `&&`, so the moved case never runs while the first fails. |
| `uplink::copying_takes_over_half_…` | Changed after failing at 14 against 13. Nothing there bounds a probe's length now, as its row says. |
| The lab's `gate` tests | 30 s to settle, for 10, after a failure. They test exit codes, so that is fair. But the 11 s without a coordinator are neither mended nor a known issue. |
| `short_cuts::the_sources_voters_send_…` | By design. It does not assert that a certificate was dropped, so it would pass if its filter matched nothing. |
| `nat_pmp_gives_the_port_and_the_lease_…` | **Not listed.** It demanded a lease of 60 s, and now takes 30 to 60. |
| `fit.test.ts`, "typing on after a line of chat" | **Not listed.** It focuses the field directly, where it pressed Enter. The test is new since the last release. |

As strict or stricter: `packets::events_that_have_gone_ahead_…` (a second copy would make 512, against 490), the three planted bugs, both tests of the vector clock, `takes_a_copy`, `muffle`, the relay that alters batches,
`rolled_back_disks`, `old_folders`, `forged_thaws`, `settled_custodian`, `unguarded`, `invitations`, `stalls`, `many_cells`, `cuts::assert_whole`, the swarm's three, and all that only lost `should_panic`.

Harmless, and not listed: `placement::aim`'s birth has another asker, `gate_tests` opens the gate to `Bundle` and `Word Joint`, and the test of `Appended` went with that type.
KNOWN-ISSUES.md has a row for 621 again, but the test that it names is not an expected failure.

## The arguments for K10 and 601

**[K10](unavoidable.md#a-page-that-only-an-absent-voter-has)** holds if no running peer has the page whole. The row says only that six voters' copies are damaged. A former voter, or a friend's `copies/`, may be online with it, and the argument does not cover that.

**[601](unavoidable.md#a-post-that-is-under-way-at-a-login)** shows that a post can land after a login. It leaves three parts of its row open:

- It assumes two cells. The mailbox may be in the cell that has the writer's avatar, and then one log has both.
- It does not show that the old machine must be left guessing. A post that was first saved in the writer's cell, as a crossing is, would be plainly before the login or refused. That costs a commit, so this part is a choice.
- A door can send a signed post until its loan lapses, up to ten minutes after the page has gone. Quitting one machine first does not help there.

## Not checked

A release build, and deadlines on a quiet machine. The browser's page, certificates, proxies, full doors, lapsed loans and cuts of TCP. Bans and probation of visitors. Thaws, routers, wrong clocks and more than 41 peers online.
`--backup-to`, `--restore-from`, `follow`, damaged or pruned backups, full disks, and worlds of over 413 cells. Whether an absent client's avatar leaves play on time, and whether an idle peer rests. The suites in `audit/` were not run.

## What followed

K10 and 601 are listed as open again, and the gate's 11 s as 724. The test of 462 and 631 names those bugs, both cases of K62 run, and the page's test presses Enter. Nobody has read those three again.
The tests of `uplink` and `short_cuts` are as the reader found them.

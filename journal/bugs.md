# Bugs

Every bug that was found in the system, in the order of finding.

## In the group

The stories are in `crates/group/tests/stories`. "Reading" means that somebody who had not written the code predicted the
bug, and then wrote the story that showed it.

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A member that heard of a twin began a new life, but the acknowledgments that Raft had queued in the same batch went out under that new life. | An entry committed with one seat counted on both sides of a partition: **a saved action lost**. | Reading; `an_original_that_hears_of_its_twin_takes_back_what_it_was_about_to_say`. | Drop Raft's queue when a life ends. |
| Followers went on following a coordinator that had restarted, if their one hail was lost. If it had also lost an unsynced entry it could not win, and they turned down everybody else. | A cell without a coordinator, though all its members were up. | Reading; `a_coordinator_that_restarts_unnoticed_with_a_shorter_log_is_replaced`. | A trial vote from one's own coordinator is a disclaimer. |
| An unconfirmed member that held a removal, without knowing it committed, waited for the removed voter's answer. | A cell frozen for good by a goodbye followed by a power cut. | Reading; `a_goodbye_just_before_a_power_cut_strands_nobody`. | Vouches and hails carry the commit index. |
| An unconfirmed member never asked again those who had answered, so it missed that the voter it waited for had been shed. | A voter that never came back into service. | The random story: with the next bug, 18 of its first 1,500 seeds. | An answer is renewed after 8 s. |
| A member erased its replica as soon as it applied its own removal, when it might be the only one that knew. | A small group frozen for good, waiting for an erased voter. | The random story. | It waits to be told by others. |
| An unconfirmed member asked only the voters on its own disk, and ignored a coordinator that it had never heard of. | A very old disk that stayed unconfirmed, or a group that never resumed. | The random story: 66 of 20,000 seeds, with the next two. | It also asks whoever calls with a later roster. |
| A follower went on following a coordinator that had been removed, if it had first met it as a stranger. | A cell without a coordinator. | The random story, seed 14742. | Applying a removal disclaims the removed member. |
| A removed member erased its replica on one member's word, and that member came back with an old disk. | An even group frozen for good after a power cut. | The random story, seeds 13522 and 19785. | It takes the word of two. |
| An epoch of 2⁶⁴ − 1 overflowed at the next campaign, and an append after "epoch 0" matched entries that were not there. | Any former member could make a peer panic. | `a_stranger_who_knows_the_member_ids_causes_no_panic`: 33 of 1,500 rounds. | Messages are checked for sound numbers. |
| An unconfirmed member wanted a whole majority of a roster that was only proposed, too. | A cell with six of its nine voters up stayed frozen after a power cut that had caught a shedding under way. | `cells_that_lost_their_majority_together_…`, on 2 of 30 other seeds. | Half of a later roster is enough, which the model confirms. |
| A log that was fetched in the middle of a write came with its unwritten entries, but with the commit index of those that were applied. | A restarted member that went by a roster two changes old: **two coordinators in one epoch**. | Reading the code against the model's `AdoptCommit`; `a_log_that_is_fetched_while_it_is_being_written_…`. 30,000 random stories missed it. | An image says all that its holder knows to be committed. |

The random story also once showed two coordinators in one epoch. That was the harness, which let a peer prove a disk that it
had not yet written to. It shows that the mark must be kept only after the write that records the doubt.

## In the peer

The stories are in `crates/lab/sim/tests/stories`.

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| What a client said it had seen bound its subscription, but not its looks. | **A client going backward**: after its peer restarted among laggards, a stale look showed version 33 to a client that had seen 36. | Reading; `a_client_that_comes_back_among_laggards_is_not_shown_their_older_state`. | A stale look is held to the same mark. |
| A client could resume from before its player's journey out of the cell and back. | **A wrong satchel**, without what was gathered or spent elsewhere. | Reading; `a_client_that_was_away_during_a_round_trip_is_given_a_view_and_not_the_events_between`. | Such a client gets a new view. |
| Each new coordinator of a crossing's source began the four seconds again. | A player kept out of play for 8 s, not 5, by an ordinary handover. | `a_player_whose_destination_cannot_answer_…`, on 19 of 40 other seeds. | An action says how long it has waited. |
| A coordinator far from its cell's key could not see from its routing table that the world had outgrown the group, and looked only every five minutes. | **A cell that nobody could find** in a fast-growing world, and newcomers whose home it was left waiting. | `groups_grow_from_one_founder_…`, on 16 of 40 other seeds. | Guess the density at the key from one's own neighbours. |
| The first fix that took "the word of two" stranded a removed member that knew only one who was left. | A peer of a tiny world kept out of its groups until an orphan's lookup freed it. | The small worlds' stories, on 3 of 40 other seeds. | A coordinator speaks for two once another voter has the roster. |

## On real processes

The tests are in `crates/node/tests`. Each of the first three was seen to fail before its fix.

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A page that was damaged after it was sealed, but before a checkpoint named it, was never replaced. | A replica that wrote no checkpoint and never slept again, with a log that grew until its peer restarted. | `flipped_bits_in_chunks_are_never_served_…`, on its first run. | It is made again from the log. |
| A client that had not subscribed numbered its actions by the clock alone. | After the clock was set back, every `driftmoor act` ended as unknown, and none was applied. | Asking what `doctor` should say about clocks; `a_player_whose_clock_was_once_far_ahead_can_still_act`. | Its first action looks for the last id. |
| The epoch in a replica's record was not checked as those in messages are. | An overflow at the next campaign. | `no_record_panics_a_peer_that_starts_from_it`: 9 of 20,000 cases, and nothing else. | The record counts as unreadable. |
| `driftmoor act say -hello` printed help. | Exit code 0, which means saved, for a line that was never sent. | Playing by hand. | Verbs that take free text have no `-h`. |
| The peer's clock stood still while its machine was suspended. | On waking, dead connections looked fresh and an old view current, for seconds. | A review. `a_laptop_that_wakes_…` injects the time asleep; no real machine was suspended. | The event loop's clock adds `CLOCK_BOOTTIME` less `CLOCK_MONOTONIC`, for QUIC and the throttle too. |
| Callers could take all 4,096 connections. | With 64 addresses, a victim that could not dial its own fellow voters. | `callers_from_many_addresses_…`, which failed. | The last 256 are kept for dialling. |
| Handshakes were answered as they came, ahead of the packets behind them. | Waits of a second for a cell's players, during a flood from 64 addresses. | `benches/flood.rs`; see `strangers.md`. | Callers queue, and sixteen are answered in a turn. |

One test was wrong: two of its scribes wrote the same words in one logbook, which looked like an action applied twice.

`no_text_panics_the_parser_of_requests` and `…_of_invites` have each passed ten million damaged inputs. They are drawn at
random, without guidance by coverage.

## Found by the swarm

The scenarios are in `crates/lab/swarm/tests/failed`. Any change to the peer reshuffles a run, and three of these
passed without their fixes a few commits later. So each bug also has a story, which was seen to fail without the fix.

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A member that stopped between writing a committed change and applying it replayed the change at its restart, but never wrote the roster. Its next checkpoint erased the entry. | After a second restart, **a member with an old roster for good**, counting majorities among the wrong voters. | Seed 40324, as a voter whose disk called it a learner; `a_change_that_was_applied_by_a_restart_outlasts_its_entry`. | A replayed roster is written at once. |
| A player on the way back into a cell took a lagging member's glimpse of its earlier stay. | **A wrong satchel** in a view that was marked stale. | Seeds 33624 and 34443; `a_laggard_cannot_show_a_returning_player_the_satchel_of_its_earlier_stay`. | A glimpse says how many crossings it knows of. |
| A view's age was counted from when the last word arrived, however long that had been on the way. | A cell shown as current 7.8 s after it had lost its majority. | Seed 32695; `events_that_were_long_on_the_way_do_not_put_off_the_stale_mark`. | The player also dates the last commit, by its own knock and the cell's ticks. |

Seeds 82 and 1263 were the proposed roster's majority, above. Twice the checker was wrong:

- It held a peer whose clock ran at a half or a tenth of the speed to five true seconds (seeds 1115, 1932 and 2555). It now counts a
  very slow clock's own seconds, which is weaker than what was first promised: see `changed-tests.md`.
- It took any action that was saved while no majority ran for a minority's write. In seed 31934 voters crashed and
  restarted in between, and a majority can write an action down by turns. It now counts all who ran between the sending and the answer.

It was also too lenient. It excused every bare majority without a coordinator, where the promise excuses only one with a rebooted
member (it now asks for a restarted one), and one lost cell excused all other groups from becoming whole.

## Found by running the scenarios and the audit

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A learner in a sleeping cell was never promoted, because `raft` left it probing. | Groups that shrank to five and stayed there. | The first run of `evening`: `repair_s` was infinite. | A member that has the last entry keeps up, whatever its state. |
| A player that missed its own departure never asked its home again. | A player stale for good after a partition. | `split`: `final_seen_ms` was infinite. | Every fourth unanswered knock goes to the home. |
| The limit on feeds counted those of the cells that a peer coordinates. | Crossings of 950 ms for the best placed peers. | `cross_ms.p99` in `split`, and a trace. | Only others' feeds count. |
| An uplink that became slower lost the very trains that would have shown it. | A coordinator that overflowed its router for as long as it had a crowd. | `festival`. | A long queue while sending much cuts the estimate. |
| Subscribing again on one connection forgot what the client had seen. | **A client going backward**, after its peer restarted behind a partition. | The independent audit. | What a client has seen only rises. |
| A look could come before a newly painted mural did. | A blank mural in a current scene. | The independent audit. | It waits a little, and the protocol says when a mural may be empty. |
| A peer that was saying goodbye refused actions as "playing elsewhere". | A wrong reason. | The independent audit. | It says "not in play". |
| A recruit dropped an image that named a chunk it lacked, and fetched the chunk for the next image, which named another. | A busy cell stuck at four voters, and frozen by a cut of four machines in thirteen. | Real machines, in `power-loss.md`; `recruits_take_their_seats_in_a_cell_whose_mural_never_stops_changing`. | The image waits for its chunks. |
| Every new mural went to every watcher, ahead of all copies. | One painter could stop the repair of all the coordinator's cells. | The same story, which still failed after that fix. | Repainting gets a tenth of the uplink. |
| A chunk that came later than five seconds after it was asked for was thrown away. | No copy ever finishing from a very slow holder. | Reading, after live runs on a starved machine; `a_copy_gets_done_though_every_chunk_comes_later_than_it_was_waited_for`. | It is taken however late. |

The swarm's seeds 1255, 1323, 2123, 2862 and 10230 failed on early commits and are kept as tests. They pass now, but nobody
traced them to a cause.

## Found late

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| Making room for a watcher could make that watcher a relay, above the place that it was then hung in. | A circle in the relay tree, and **a crowd's coordinator in an endless loop**. | `peak` at 1,200 peers, which hung; `whatever_happens_to_it_it_stays_a_tree`. | Nothing is hung beneath itself. |
| A crowd whose coordinator had died could keep a weak successor busy with knocks for ever. | A cell refusing actions for many minutes, with a majority up. | `evening` at 40,000 peers, and `peak`. | See `crowd-failover.md`. |
| A group's timeouts took no account of voters that wait for a processor, so starved coordinators resigned and candidates deposed each other. | An overloaded machine that stayed overloaded: 25,918 needless elections among 1,200 real peers. | A live run. | Peers tell each other how late they are, and wait for it (`peer-cost.md`). |
| A group that was three voters short waited for a recruit like any other, since all were busy with twelve copies each. | Cells frozen at night that could have been saved. | The time that groups spent short, in `exposure`; `cells_that_are_short_of_several_voters_are_repaired_ahead_of_the_backlog`. | A peer has more room for an endangered cell. |
| Whenever a cell woke, its replicas took its last tick for that of the time when they had been loaded. | A cell's clock leaping ahead by its host's whole uptime: regrowth and lapsed offers too soon. No promise. | Reading; `a_cell_that_sleeps_and_wakes_gains_no_time`. | The clock is set that way only once. |

## Found by the swarm on the way to 100,000 runs

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A new coordinator took proposals before it had applied a change of roster that it inherited, so Raft committed them by a majority of the roster before. | No second history, but **actions saved on half of the group, not a majority**, and a view shown as current behind a partition. | Seed 610563; `a_coordinator_that_inherits_a_change_saves_nothing_under_the_configuration_before_it`. | It waits for the change. Other failovers cost no more. |
| So did a coordinator whose own disk was stalled, after the others had committed its change. | The same. | Draws with full disks and partitions, once in 15,000; `a_coordinator_whose_disk_lags_behind_a_change_…`. | It proposes nothing between a change's commit and its application. |
| The player dated its cell's last commit by ticks that it could not trust: those that a welcome had overtaken were counted twice, and a leap of the coordinator's clock passed for time gone by. | A view shown as current for up to 5.9 s without a majority, where links were slow. | Draws that lose majorities among slow links and clocks: 3 in 1,500. The tests in `player/proof.rs`. | A welcome says its tick, and after a leap only a knock counts. |
| Ticks were also trusted across a lapse, in which the player's own clock had run slow. | A view that had been stale for 8 s shown as current again, by a welcome that came 6 s late. | The same draws, once in the next 5,000. | After a lapse, only the ticks since a welcome count. |
| A late welcome began the three seconds of silence again. | With a coordinator's clock a tenth fast, a mark after 5.4 s. | The same draws. | A welcome counts from its knock. |
| A subscriber whose events broke off was given another 1.5 s before its view was marked, however old that was. | The same. | Reading, after the last. | The earlier deadline holds. |

Seed 500869 was the lab's fault. A newcomer arrived while every peer was down, so the lab wrote it an invite, which named one
peer. That peer then left for good, and nobody else had heard of the newcomer: see `changed-tests.md`.

Seed 61425 looked like a fault of transfers, and was one more removal that only the dead knew to be committed. Its source's coordinator
shed the second of two dead voters, and lost its disk 143 ms after the commit. The five survivors had rebooted before they heard of that,
so they waited as a bare majority of eight, with a newcomer's delivery still open. The checker counted five of seven.

Two suspicions of the checker were then tried. It does not report `lost_ack` for a bare majority that rightly waits: 144 directed runs
(5, 9 and 12 peers, idle and busy, the coordinator or a follower rebooted) were all clean, and in seed 23118 it went by another roster
than the survivors. It does report `stuck_transfer` for a newcomer who is bound for an unborn cell whose parent is frozen at the end. That
takes an invite which names an unborn cell, from an inviter who does not answer. Real invites name a born cell or the middle, which is born
with the founder's avatar, seconds before the swarm's first fault. So the check was left as strict as it is, and
`newcomers_bound_for_an_unborn_cell_land_there_once_its_frozen_parent_resumes` shows that such a wait ends.

## Found by fuzzing

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A record could give a replica the member id zero, which the `raft` crate asserts against. | A peer that panics at every start. | `records`; `a_record_that_gives_us_the_id_of_nobody_is_unreadable`. | The record is unreadable. |
| A checkpoint could bring a cell's badge counter, or its version, to the top of its range. | A panic where overflow is checked, and a silent wrap in a release. | `records`. Two more such counts were then found by reading. | They wrap or saturate on purpose. |

## Found by thinking as an attacker

[strangers.md](strangers.md) has the design. The stories are `strangers.rs` and `floods.rs`.

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| Any invited peer could speak for any cell. | **Avatars invented or lost, a false `saved`,** routes diverted, replicas erased. | Reading. | Only a known voter speaks for a cell. |
| A player took an outcome, a fence or a lead from any cell. | The same, from any voter of any cell. | Reading. | Only from a cell that it has asked. |
| A former member could depose or dismiss a working group. | **A cell destroyed.** | Reading. | It needs witnesses, while there is a coordinator. |
| One player's long actions could take the whole uplink. | Waits of over 3 s for the others. | The flood story. | They get 15% of it. |
| A petition could be 16 MB long, and went into the log. | A cell stalled by one message. | Reading. | Petitions have bounds of their own. |

## Found across the kernel's own NAT

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| An open peer whose address had changed took itself to be hidden, and in a small world stayed so. | A world with no go-between, though one peer could have served. | `crates/node/tests/routers` | Only a private address suggests a NAT, and a symmetric peer's getting through proves a peer open. |
| A peer with both IP families gave out only its IPv6 address. | An invite that a friend with IPv4 could not use. | The same. | It gives out IPv4 if it has a route. |

## Found under crowds, and by a second reader

| what was wrong | what it could have caused | what found it | the fix |
| --- | --- | --- | --- |
| A parent sent a child all that it lacked at once, and a coordinator answered every repeat. | A crowd that never came back from a stumble. | Killing the coordinator of 900. | `crowd-failover.md`. |
| Each peer that could not reach a stranger had twelve others dial it. | A weak host kept silent by handshakes, and needless elections. | A crowd arriving at twice the festival's rate. | `crowds.md`. |
| Any invited peer could make itself the source of a player's events. | **Events shown that never happened.** | Reading. | Only a known voter may. |
| An uplink that was full from the start was never measured. | Nothing paced, for ever. | The story of the upload limit. | `pacing.md`. |
| A disk that had been shown to be old forgot that at its next start. | With a false word from its owner, **a second history** where the documents promised a refusal. | A reader, who then told it as a story. | It is written down, and a mark that refutes the folder counts too. |
| One of two voters rebooted with a promotion that had reached nobody, and waited for the third. | A cell frozen with both voters up. The swarm had been taught to excuse it. | The same reader, checking that change to the swarm. | A change that the other of two lacks is not in force. |
| A knock did not bring a new go-between into the passport. | A hidden player called the wrong way after a failover. | Reading. | It does. |
| A crowd's smoothed growth was rounded so that it never fell to zero, and a watcher was recruited by what it had said on entering but dropped by what it said now. | Ten players taken for a crowd for good, and one peer admitted and removed every second. | Swarm seed 12386. | It decays, and both go by the links' figures. |
| QUIC answered a stranger's unknown version with a list, and a stray packet with a reset. | Anybody could tell that a peer was there, against `SECURITY.md`. | The independent audit. | No list, and a reset only for a connection id with our tag. |
| A coordinator greeted a restarted member with one heartbeat, and did not mind if it was lost. | A sleeping cell that counted an empty disk as a voter for minutes. | Swarm seed 46741. | The member is chased until it answers. |
| A coordinator committed a change of voters, and died for good before anybody knew. | A cell frozen with a majority running. | Swarm seeds 23118, 38388 and 61425. | Survivors may go by the change in their logs: `roster-ahead.md`. |
| A doubt of its own address that came during a trial was forgotten when the trial ended. And a partner behind a symmetric router settled a trial in which nobody had answered. | An open peer that gave out its old address for ten minutes. | The test across the kernel's NAT, on a starved machine. Both causes come from reading, and a story shows the first. | The doubt is kept, and a trial is settled only by a sighting. |
| When a busy cell outgrew most of its hosts' `--max-disk`, its coordinator proposed a long entry that they ignored, and nothing after it could be committed. | Everybody in it waited 4 to 15 s, under one coordinator after another. | The independent audit. | Members tell their coordinator how much more they will take, and it refuses the rest. A plain warning (`3da55cc`) had still stalled three runs of five: see `limits.md`. |
| Removed members that had never heard so were witnesses against the only voter left. | **A cell with one copy that nobody could enter,** for a minute or for good, after everybody had said goodbye and come back. | The fourth audit. | A defunct host yields: see `strangers.md`. |
| A retry of an older crossing went ahead of a newer one, with four seconds of its own. | A crossing to a frozen cell not refused in 7.3 s. | The fourth audit. | A crossing carries the longest wait of those behind it. |
| A mural was paced like a copy however short it was, while its view went at once. | 3% of scenes without their mural, just after many peers had restarted. | The fourth audit. We guessed that the first copy reached a watcher that was not ready, since one gap lasted as long as `SERVE_AGAIN`. A trace showed it sent at once, and queued for over a second. | Its length decides, as a view's does. Now 4 scenes in 11,894. |

Two failures were the tests' own. Swarm seed 79938 is in `changed-tests.md`. A test of the transport counted datagrams, and got one more in 5 runs of 300,
since QUIC draws random numbers of its own. It is now seeded.

## Found by crossing faults with crowds and nights

None lost data or gave a wrong answer. `gray-failures.md` has the figures.

| what was wrong | what it caused | what found it | the fix |
| --- | --- | --- | --- |
| Followers believed in a coordinator that answered probes, though it had resigned. | A crowd stalled for as long as its coordinator's uplink was weak. | `scenarios/own/buried.toml`; `a_coordinator_that_answers_probes_but_…`. | They disown it when the log stops. |
| A slow disk was no reason to hand over. | A second's delay for a whole cell, for good. | `a_coordinator_whose_disk_is_only_slow_…`. | It counts as remoteness. |
| A relay's uplink was believed for good, and a sunken relay never rose. | Deep trees and overloaded relays. | 900 players in a world of one cell; two tests of the tree. | Watchers report changes, and relays are lifted. |
| A new coordinator of a hundred cells began a hundred lookups. | Failovers of 3 to 5 s at night. | The night's slowest failovers. | Eight at a time. |
| A crowd had only one strong heir. | A stall of over 20 s when two coordinators went close together. | `peak` at 40,000, probably; `scenarios/own/succession.toml`. | Four strong seats: see `crowd-among-strangers.md`. |
| A crowd's coordinator looked up the way for everybody who left. | Two minutes of refusals after a festival. | `peak` at 40,000. | The sailor looks. |
| The simulated disk went idle after an erase, until something else stirred its peer. | Repairs that took minutes or never ended, in the simulator only. We had guessed that small copies starve large ones. | The night's slowest repairs; `a_chunk_that_waits_behind_erasures_…`. | It goes on with the next job. |
| An order to take over could arrive after it had been called off, or before its receiver knew that it was a voter. | A needless election in a few runs of 40,000, and one handover in eight closing its cell for nothing. | `festival` at 40,000; two stories in the group's `elections.rs`. | See `handovers.md`. |

## Found by reading the homes' requirements against the code

| what was wrong | what it could have caused | the fix |
| --- | --- | --- |
| A cell kept every avatar that was left in it, and a newcomer could start in any cell. | At some 20,000, by popularity or by a stranger's keys, an image too long to send: **a group that can recruit nobody, and freezes.** | A full cell sends the longest offline home, and a home takes 6,000. Refusing arrivals would have shut a popular island for good. No scenario gets near the bound, so we tried it once with 3 for 6,000: returning players found their avatars. The checker convicted three sendings that no player had seen, since it believes that only its player moves an avatar. |
| One partner that called itself symmetric made a hidden peer conclude that it was open. | Ten minutes without a go-between. Seen once across the kernel's NAT, after a partner had moved. That this was the cause is reasoned, and not reproduced there. | It takes two, unless the peer has no go-between to lose. |
| The samples of messages came from a world of four, which never says most things. | A change of `Word::Later` passed them. | They now come from the fuzzer's corpus too, and the links' frames have their own. |

## Found by reading the whole tree afresh

Two readers who had written none of it. Each bug was then shown by a test that fails without the fix. The swarm and the audits had met none of them:
the first three need a message or a kill at one exact moment, and the next two an attacker.

| what was wrong | what it could have caused | the test | the fix |
| --- | --- | --- | --- |
| A retry counted all copies of earlier requests as one, but each of their late refusals took one off. | **An action refused and then saved,** which a careful client would do again. | `late_refusals_of_an_earlier_…` | A retry is never refused for overload. |
| The events that a resumed client had missed were not noted as seen. | **A stale look older than what had been shown.** | `what_a_resumed_client_was_sent_…` | They are. |
| A kill between a write and its mark left the mark behind, and a start did not move it. | After a second kill, a backup of just that age would have been trusted, and **voted without what it had acknowledged.** | `a_mark_that_a_crash_left_behind_…` | The mark catches up before the peer speaks. |
| A forwarder could make up senders, each of which got a link. | One invited peer could fill the table, so that its victim could call nobody new. | `link/src/floods.rs` | They get a part of the table, and callers never the last 512 links. |
| Two senders could hold all the memory for unfinished messages. | No view or repair would reach their victim. | The same. | Whoever holds most gives way. |
| `new` gave the folder its world before it tried the folder for marks. | A world without a first cell, which could be neither run nor founded again. | `a_taken_port_is_explained_…` | It tries that first. A kill in the first milliseconds of `new` can still do it, and costs an empty world. |

## Found by doing what an owner does

| what was wrong | what it could have caused | the test | the fix |
| --- | --- | --- | --- |
| A lone voter confirmed itself after any restart. | **Two histories** from a restored backup, even with friends online. | `processes/restores.rs`: ten of its eleven tests failed. | See [restored-folders.md](restored-folders.md). |
| SIGHUP killed the peer. | Closing a terminal froze a world of two. | `closing_the_terminal_says_goodbye_…` | It says goodbye, unless it was started under `nohup`. |
| The scrub read only the chunks that a checkpoint names. | Damage to a cell's newest page went unseen until the next checkpoint, ten minutes away in a quiet cell. | `flipped_bits_…`, now and then; `a_damaged_page_that_no_checkpoint_names_yet_…`, always. | It reads those sealed since, too. See below. |
| Member ids came from `fastrand`, in one stream with a nonce that is sent out. | A stranger could work them out, and speak to a group as a new member. | `whoever_has_worked_out_the_generator_…` | They come from keyed BLAKE3 (`wire/src/secrets.rs`). Tickets and nonces need only be new, and stay as they were. |
| A feed took any child that asked. | 128 keys could take every place at a crowd's root. | `nobody_is_fed_by_a_coordinator_or_a_relay_…`: 18 children became 26. | The root asks its tree. A relay asks for the coordinator's signature, so a cell without relays pays nothing. |
| A peer that did not know yet whether it was hidden could be made a relay. | A hole to punch for each of its children, for as long as the crowd lasted. | `a_crowd_is_coordinated_and_relayed_…`, once the random stream had changed. | Open peers come first. |
| An orphan tapped its new parent again at each repeat of the assignment, and was sent all that it lacked twice. | 1.20 s without events after a relay's failure, on 2 Mbit/s lines. | `a_relay_that_alters_batches_…`, once the random stream had changed. | It taps once. That made it 1.02 s: see Open. |

**The flaky test of flipped bits.** It was reported to fail three or four times in ten, and failed once in 96 runs on a busy machine.
Our first guess was that two holders, taken in turn, were each always asked for the chunk that they lacked. A unit test showed that the turns cannot
fall into step. The second came from the 17 s that even a good run took. We printed each replica's checkpoint at the moment of the damage, with 16 to 32
writings. The last page was mostly in none. Where the log was 1 KB short of the next checkpoint, the cell's ticks made that up in 13 s and the test passed.
Where it was 34 KB short on the peer that nobody reads from, all five runs hung. Where a follower's checkpoints fall differs from run to run.
With the fix, the 56 tests of `node/tests/processes` passed 20 runs of 20, four at a time on six cores of a busy machine, and so did the two of `node/tests/routers`.

## Found by tracing slow joins and waived seeds

| what was wrong | what it caused | what found it | the fix |
| --- | --- | --- | --- |
| A peer remembered only those whom it had met, and after a short visit to a small world that is some forty. | Two joins of 1,402 that waited 950 s and 116 s, until one of those logged in. | `day` at 60 peers; `a_player_who_came_once_gets_back_in_…`. | An address book: see `returning-peers.md`. |
| After a power cut, voters that never came back were kept for 20 s while one that had come back was shed. | A cell frozen for good by the next reboot. | Swarm seed 200430; `voters_that_never_came_back_from_a_power_cut_…`. | The unheard are shed first: see `swarm.md`. |
| A group that a goodbye had brought to four kept a dead voter. | The same. | Swarm seed 200006; `a_group_of_four_sheds_a_dead_voter_…`. | It sheds to three. |
| An invite named hidden peers that were up ahead of open ones that were down. | A newcomer who could never call anybody. | Swarm seeds 344 and 1287; `an_invite_that_was_made_while_the_open_peers_were_down_…`. | Open peers come first. |

## Found by trying it as its owners would

| what was wrong | what it caused | what found it | the fix |
| --- | --- | --- | --- |
| An arriving avatar that did not decode was replaced by a new one. | All its things lost, in silence. | Reading; `an_avatar_that_cannot_be_read_…`. | It is not taken, so its source keeps it. |
| `vouch --accept-loss` overruled friends who answered that they host the later history. | Two histories of nine cells. | Real processes; `a_loss_is_not_accepted_…`. | Such an answer voids the word. |
| `doctor` said of any damaged log that others had made up for it, and to delete it. | A lone voter's owner was told to delete the only copy of the world. | Real processes; `the_owner_of_a_damaged_log_…`. | Until the player is in play it is a problem, and says to keep the log. |

## Found in small worlds

| what was wrong | what it caused | what found it | the fix |
| --- | --- | --- | --- |
| A coordinator that had lost half of an even group logged a removal, and was elected by the smaller group. | **Half of a group saved,** against promise 4. Nothing was lost or forked. | The outside audit; `half_of_the_voters_save_nothing_…`, `half_of_a_group_cannot_make_itself_a_majority`. | An even group first commits an entry: `roster-ahead.md`. |
| Each `look` or `subscribe` reset the count of unanswered knocks, and only every fourth goes to the avatar's home. | A friend who had crashed just after a crossing was locked out for 41 s, until its client stopped asking. | The outside audit; `an_impatient_client_…`. | The count stays, and a cell that has forgotten the avatar sends the player home at once. |
| A friend who returned was invited to every cell at once, and only 16 unproven messages of one sender are held. | Up to 28 s in which three were online and one could not be spared. | `fragile_s` in a week; `friends_who_were_dropped_from_many_groups_…`. | See `votes.md`. |
| Of two voters, the one who stays longer handed over because its line was full, and the other handed back in order to lose its vote. | Five elections a second and no change of voters, for 17 s in one week and for as long as an upload lasts. | `fragile_s` in a week of thirty; `a_pair_does_not_pass_a_cell_to_and_fro_…`. | A pair first settles who votes. |
| The live lab recorded a new pair from the first disk that it read, half a millisecond before it read the second. | Cells counted as frozen that never were. | A week on real processes. | A survey records older configurations and new replicas first. |
| A scene took its epoch from the events and its coordinator from an older route. | The dead coordinator named for its successor's epoch. | The outside audit; `a_scene_never_names_the_coordinator_of_an_earlier_epoch`. | It names nobody meanwhile. |
| Answering a forwarded call opens the router to the caller, whose next call then passed for a stranger's. | A hidden peer took itself for open, for ten minutes. | `every_peer_finds_out_what_it_is_behind_…`, on a new draw. | Such a call proves nothing. |

## Homes and idle machines

- [576. An idle peer wrote all the time](bug-576-an-idle-peer-rests.md)
- [577. Idle peers sent 10 GB a month](bug-577-an-idle-peer-probes.md)
- [578. The DHT filled a router's table](bug-578-the-dht-fills-a-router.md)
- [579. A spare router took the request for a port](bug-579-a-spare-router-answers-first.md)
- [580. The outside port changed at each renewal](bug-580-the-outside-port-walks.md)
- [581. One unanswered renewal ended a lease](bug-581-one-missed-renewal.md)
- [582. A request to stop was lost during the start](bug-582-an-early-stop-is-lost.md)

## Open

- **A coordinator whose line cannot carry its crowd fills it with entries,** which starve the events until its relief has come. See `stalls.md` and `68-weak-and-lucky-tests.md`.
- **A failed relay's children have too little slack under their second.** With 30 orphans on 2 Mbit/s lines most wait 0.8 s, of which 0.4 s is noticing, and in one draw the last waited
  1.02 s. A shorter queue at the new relay did not help it (1.03 s). The two stories that failed on that draw pass now only because a change to the game gave them another. One of them has since failed on one more draw, on the new network layer.
- **A hidden peer passes for open until it has found out,** so an invite may name nobody who can be called. Invites now prefer those who serve as go-betweens, which mends swarm seed 5404.
  But such a peer can be chosen as a go-between too, and in a young world there may be none to go by. See `swarm.md`.
- **A mural of over 6 KB is still paced,** so on a full uplink a scene may come without it. `read` gets it, as PROTOCOL.md says. The audit paints none that long.
  A watcher that taps again while one is on its way may be sent it twice.
- **A world that was short of processor time has been seen to recover only in the simulator** (`stories/homes.rs`). Before the network layer was rebuilt, 1,200 live peers on 20 cores saved one action in ten, and were still unable to answer
  their audit when the players had stopped (`results/starved-live-1200.json`). On 32 cores they meet every line. Players' machines do not share processors, but a
  rung of many peers to a machine must leave room.
- **A stale host whose fellows never come back** can hold up a lone voter for most of a minute: see `suspects.md`.
- **A live festival on many machines ends with a cell or two counted as frozen.** There that figure counts failed audits. In the run that we traced, the cell had a running coordinator, and 29 other cells also failed a first audit on the busy machines.

- **736:** a player whose own peer coordinated, and lied that a login of the highest number had fenced it, asked again within the same turn for ever. The swarm's seeds 1700000000 and 1700000010 never ended. It now waits before it asks again.
- **575** is in [upkeep.md](upkeep.md). No cell is silent any more, but its script's 150 s for three voters everywhere were met once and missed once.

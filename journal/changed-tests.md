# Fault tests that were changed

When a fault test fails, the system is mended. If the test itself is wrong, it is replaced by one as strict, and somebody
who did not make the change checks it against the promises. These are those checks.

| the change | why it was made | was the old test wrong? | verdict |
| --- | --- | --- | --- |
| A slow clock gets five of its own seconds to mark a view stale (0779c64). | Clocks at a half and a tenth of true speed marked late. | In part. A peer that hears nothing has only its clock, so no margin does for every rate. But it can leave some. | **Too lenient, tightened:** a clock up to a tenth slow is held to five true seconds again. Below that the promise really is weaker than it was, and `GUARANTEES.md` says so. |
| A bare majority is excused only after a restart (0779c64). | Any bare majority had been excused. | Yes, too lenient. | **Stricter, and tightened further:** one that failed to answer its audit was still excused without a restart. |
| Voters that run by turns may save an action (a698d0d). | Swarm seed 31934. | Yes. The promise is of a majority's disks, and no voter can know that another has stopped since it answered. | **Sound.** Only distinct voters that ran between the sending and the answer count, and partitions get no such excuse. |
| The swarm takes at most four peers away for good (36f4b85). | Recovery cannot be demanded of a cell that has lost its majority. | No. It already waived recovery there, and the promises must hold all the same. | **Narrower, restored in part:** every fourth seed is drawn as before. The 300 seeds passed so at the first try, within the same limit on waivers. |
| A live audit is dated when it was asked for (c62243e). | Cells seemed to lack events that came after they had been read. | Yes. A view need hold only what was saved before it was asked for. | **Sound.** |
| Live audits begin 20 ms apart (51ee213). | All at once, on a starved machine, they began a storm of elections: 1,306 violations. | Yes, in calling late cells vanished. But the storm was real. | **Accepted:** the same cells, questions and 90 s, though the last are asked up to 45 s later. The storm is a weakness of starved peers (`live-lab.md`), and the pacing does not mend it. |
| Pages still unread after those 90 s were passed over (298c131). | A cell might be too large to read in the time. | It could not fail there. | **Tightened:** they count as lost. |
| The page's failover tests restart the player's own peer, if it was the coordinator that they killed (8102efb). | The trade never showed on a page whose peer stayed dead. | Yes. Nothing is promised to a player whose own peer is down. | **Sound.** The restart comes only after another peer has been elected, and both satchels and the ledger must still be exact. |
| In the group's stories, a disk is proven only after a write since its machine booted (cdabe34). | Two coordinators in one epoch. | Yes. The harness gave a proof that no real peer can have. | **Sound.** `Peer::boot` starts a new lineage for an unproven disk and puts every doubt in the first batch, and the store keeps the mark only once that is synced. |
| The swarm gives a new invite to a newcomer whose own leads to nobody. | Swarm seed 500869. | Yes. The newcomer had one address, whose peer had left for good, and nobody had its own. A real peer tells its player to ask for a new invite. | **Right for that seed, but wider than it says.** Recovery is still demanded, in the same time, and no promise goes unchecked. But it is not only for newcomers: any restarted peer that hosts nothing qualifies, by its own word of whom it knows. See below. |
| The swarm demands no recovery of two rebooted voters whose logs hold the promotion of a third that has gone for good. | `failed/pair.toml`, from a harsher draw. | Yes, where both have the promotion. It may be committed, and then they are two of three: a bare majority, which is promised to wait. | **Too lenient, not mended yet.** It is right where both logs hold the promotion, but one is enough for it, and that hides a real wait. See below. |
| An unmarked look is wrong only if the majority was still missing when it was answered. | A harsher draw: a look in transit was asked behind a partition, and answered after that had healed. | Yes. It was answered by a majority, and held all that was saved before it was asked for, which is still checked. | **Sound.** The outage must have ended before the answer, the look must still hold all that was saved before it was asked for, and subscriptions gain nothing. |
| The five seconds to the stale mark run from the last turn in which voters, running by turns, made up a majority. | A harsher draw: four voters wrote a knock down and were paused, three woke and did the same, and the view was shown as current. | Yes. The cell had committed, and promise 4 counts such voters together. | **Sound.** A turn is excused only if a majority ran within its own five seconds, so the last turn of an outage never is. Partitions get no such excuse. |
| In `a_birth_record_makes_nothing_of_a_wiped_or_former_member`, the former founders audit the parent before they are cut off. | Its check that the replay had seats prepared. | Yes. A peer now ignores a parent whose voters it does not know, so the replay no longer reached what the story is about. | **Sound.** No assertion was changed, and the replay again reaches the rule that the story is about. |
| The story of a peer at its upload limit brings the judge up to date before it counts that peer's seats. | It failed once the world came into play within a second. | Yes. It counted no seats, and then waited for fewer. | **Sound.** It still fails if it counts no seats. |
| The story of a tree that outlives its coordinator lets a relay stop relaying if it has become a voter. | It failed as it was being written. | Yes. Members are excused from relaying on purpose. | **Right, but it could have passed with no relay left, so tightened:** one must still relay. |
| When a crowd has gone, a former relay may feed only the players of the cells that it coordinates, not any seven. | Three peers each coordinated four cells of two players, and so fed eight. | Yes. It counted the watchers of other cells. | **Sound,** and stricter for a relay that coordinates little or nothing. |
| The flood of the largest writings was allowed 450 ms, and a tenth of its lines over 300. | It failed as it was being written. | No. | **Undone:** it demands 300 ms again, and the largest writing went from 32 KB to 16. **Checked, sound:** the fault tests that fill a cell write as many bytes as before. One test of the rules writes half as much, which still seals many pages. |
| Voters that ran by turns are also counted against a roster that the disks show within 2 s after the answer. | Swarm seed 611167. | Yes. A late acknowledgment committed a removal, which left seven voters, and four of those had written the action down. The disks showed the removal only after the answer. | **Accepted, with a narrow gap.** Only those who ran between the sending and the answer count, and only if they are in that roster. A first version also counted a change that ended the outage, which the test of a minority that shrinks itself rightly refused. The same minority still passes if it loses a voter within those 2 s. See below. |
| Tests of the transport wait longer, since a connection idles out after 23 s, not 15 (00bcc46). | The timeout changed. | No, but it had the old timeout built in. | **Sound.** Simultaneous diallers talk for four thirds of the timeout, as before. Two more tests follow the constant, and the simulator's has the new number. No bound on delivery moved. |
| The swarm stops asking whether a world is mended once it is (dce70f3). | It asked again for nothing. | No. | **Sound,** and the same test: no time passed after the first yes, and asking changes nothing. |
| No two scribes write the same word (df3bdd2). | Two scribes can be one player in one logbook. | Yes. It took two honest writings for one applied twice. | **Sound.** Each saved word must still be there once and in order, and no refused one. |
| The outside audit allows a scene an empty mural (190be22). | 52 and 28 scenes lacked theirs. | No. `PROTOCOL.md` allowed it only after the audit had found it (54be25f). | **A weaker promise, fairly checked.** None of the five is touched. Bytes are now held to their hash, which is stricter. An empty mural must be rare, never in the calm, and readable afterwards. |
| Nine players fill the cell that outgrows a disk limit, not one (ceacd9d). | One alone is held to a rate. | It asked for no rate. | **Sound.** The same bytes, each writing once, and in order unless sent together. |
| `scenarios/own/day.toml` allows 9,500 kB of log, not 4,000 (345314c). | Open pages grow for about 20 hours. | Not shown. No recorded run came near it. | **Loosened without need, not restored yet.** See below. |
| The first check's own tightenings (dfd3c44, 14b7160, eafb5bd). | See above. | | **Sound.** Each only adds failures or restores a draw, and has a test of its own. |
| The story of a lone peer at its disk limit paints 155 more murals. | It never had a mural collected: the few that it painted fitted among the spare chunks. | Yes. That part could not fail. | **Tightened,** by whoever checked the rows above. No assertion was changed. |
| The audit's `one_history` passes over a scene that names no coordinator. Three of its new trials were dropped or replaced: an action id of 2^53, `act walk 0 0`, and the page's security policy where no page is served. | They failed as they were being written, the first on seed 22. | Yes. None of it had been promised. | **Sound,** but the policy was then looked for in the page's body too, and is now a header again. A binary without its page is passed over in silence. |
| The checker's test of turns among voters that the disks show late has one removal, where it had two. | The checker now believes only one, as the second check asked, so the test failed. | Yes. It let four of nine shrink their group to seven. That is now its guilty twin. | **Sound, but it had lost a case,** one late removal that leaves no majority, which is back. |
| The swarm does not count a backup of an earlier seat as a serving voter (d52aa33). | Swarm seed 79938. Of cell 3's six voters one was wiped, one rebooted, and one came back on a disk from before it was shed and recruited again. | Yes. That disk is another member's and cannot vote, so the four left are a bare majority with a rebooted member, which is promised to wait, and `status` says so. With an empty disk in its place the old test passed the same wait. | **Sound.** Without any one of the three faults the cell elects and the world recovers. Such a backup no longer makes a group whole either, which is stricter. Recovery is waived in 3 of the 300 seeds, and was in 4 at `6bb990f`. The waiver still does not ask why a voter lacks its seat, so it would also excuse a peer that lost one by a bug of its own. |
| A removal that the disks show within two seconds counts for an answer also where it ends the outage. | Swarm seed 662, in which three of six finished a logged removal. The peer was mended for that, but `live` reads disks late. | Yes. It already allowed this where the smaller group still had no majority. | **Accepted, but a little less strict, and needed only in `live`.** The old check was wrong only where disks are read late, which is reasoned and not seen. In the simulator it had found a real fault. It now excuses exactly half of an even group, if all of them ran between the sending and the answer and one of the others is shown removed within 2 s. Fewer than half, two removals, or the removal of one who ran are still convicted, and partitions gain nothing. **As the checker asked, it is now for `live` alone,** and the simulator is as strict as before. |
| The simulator also probes a failover whose only player had arrived within the last second (1d3371b). | Such a failover was timed by the player's next ordinary action: 4,130 ms, where the trace showed a commit after 1,160. No line had failed, but these were much of the tail. | Yes. `failover_ms` is to come from probing. | **Sound.** The judge is unchanged, and only a saved action ends a sample, so none can be too short. What is left overstates: such a probe begins up to a second late, and nobody replaces a prober who leaves. |
| The simulated disk goes on after an erase (8f4c2da). | It idled, and the real one does not. | Yes. | **Sound.** A waiting write now also begins before the peer has heard of the last, as in the store. That shifts latencies, so the simulated figures were measured again. |
| `festival-failover` and `succession` are judged by `crowd_back_ms` and `recovered_seen_ms`, not by `final_seen_ms` (50cb0a6). | In both, churn killed one more coordinator within the last minute. | Yes. It gave no five seconds to that death. Seed, workload and timing are unchanged. | **Sound.** Without such a death `recovered_seen_ms` is the old figure, and `crowd_back_ms` is stricter: five seconds are no longer diluted in sixty. Only silent deaths earn grace, and not elections or goodbyes. Deaths are pooled, so with two, 2% of one's window may be late. On many machines it would have missed refusals, so **there it is now empty, and fails.** |
| `a_handover_that_arrives_late_costs_no_entry` lets heartbeats through to the successor. | No order is given any more until one has been answered. | No, but it could no longer reach its case. | **Weaker, and tightened as the checker prescribed:** the order was now ignored, so nobody stood with a short log. It is now made to look new, and the successor's epoch must rise. |
| `the_two_histories_of_a_rolled_back_disk_…` also loses the rollback counter, and waits until a peer's disk shows any chat before it compares that. | The counter now stops the fork that the test needs. Then it read an empty chat: friends now meet before the next entry has recorded the commit. | Yes. A whole disk takes its counter with it, and the test already waited so for the friends' disks. | **Sound.** The counter has tests of its own. The first chat that a disk shows must still be exactly its own history, after the alarm. |
| `processes/restores.rs` waits for its client to reconnect before it demands a refusal. | Two tests got `unknown` under load, as they were being written. | Yes. An action sent on the dead connection is a retry, which can never be refused. | **Sound.** Both actions must still be refused, and `unknown` fails. |
| In `nobody_is_fed_by_a_coordinator_or_a_relay_…`, only peers outside the crowd tap the relay. | It failed as it was being written. | Yes. The relay's own children asked for views, starved each other, and were rightly moved to the root. | **Sound, with a gap.** Nothing tries a member of the crowd at a relay that is not its own, or an old pass. By reading, a pass names the relay and the child, and lasts for three coordinators. |
| The swarm's waiver covers only a lost cell and the players who depend on it. Half of its seeds gain NATs, and every fiftieth a crowd of over 200, for which its faults come 20 s later and its players act at most once a second. | One lost cell excused every player. | Yes, too lenient. | **Stricter.** The waiver is read from disks, the time to recover and the limit of 15 waivers are the same, and a twin shows that a player elsewhere is not excused. The new dice leave each seed its faults, but half of the 300 no longer run without NATs, and six have a lighter load on each player. |
| The invite that the lab writes for an inviter who is down names only open peers beside it, and for a hidden inviter also those that are down. | Swarm seeds 1, 31, 584, 838 and 1992, once NATs were drawn. | Yes. It could name a single peer behind a NAT, without a go-between, where a real invite names the open peers that its maker remembers. | **Sound.** The old invite was one that no real peer writes, and the real one was mended too (3857613). Like the old, it may name open peers that its maker never met, so it cannot show a real invite to be poor. An inviter that is up writes its own. |
| An audit may differ from a satchel that is newer than it (094bfdb). | A starved live run reported a duplicate that was none. | Yes. An action can be saved after its cell's audit. | **Too lenient, tightened.** One late crossing excused *every* item that was in the audits of both its ends, and a planted duplicate passed. Now it excuses only what that avatar carried. |
| The planted bug `AcceptDeposedCoordinator` answers without naming its place in the hash chain. | The chain would otherwise refuse the false answer. | No, but the bug could no longer do harm. | **Sound.** Only the planted branch changed, and the checker must still convict it from clients' records. |
| The folders, invites and messages of the first release need no longer work, and the model's `an_old_disk_is_not_survived_as_three_become_two` is gone. | Formats changed, and the rollback guard came. | They tested what is no longer so. | **Sound.** The same folder and invite must now be refused, untouched, and the key must still work. The model must fail without each of the two new guards. |

What the second check asked for was done in `1fa1bc3`: the waiver for a pair wants the promotion in both logs, a new invite goes
only to a peer that has never been in play, the checker believes one late removal and no more, and `day` has its first limit back.

The model's scenes were checked with the last row. `TWO_PROMOTIONS` has a longer opening because the new guards forbid the old one. It
still ends with member 0 two changes behind, and `AdoptCommit` must still be needed in it. No property was weakened and no scene dropped.

## The move to one network layer

The stories of `link` ran over a model of QUIC, and now run over the real one, datagram by datagram. The tests of the node's
transport are now those of `link`'s. Whatever is not listed has its old seeds, timings and assertions.

| the test | the change | as strict? | verdict |
| --- | --- | --- | --- |
| A forwarder can neither read nor replay | It sees only a session's datagrams. Those are replayed as they came, and also wrapped anew in the forwarder's own session. | Yes, at the same three moments. | **Sound.** The forged item does have the tag of `Forwarded`. |
| A prompt message leaves at once with one byte added | It now counts the whole datagram: at most 44 bytes are added. | Yes. QUIC's bytes were not counted before. | **Sound.** |
| Copying takes over half the uplink; copying slows down with the uplink | The greatest share is 0.8, not 0.65. | **Looser, by design:** copies may now fill 70% of the estimate. The bounds on the router's queue and the least shares are unchanged. | **Wider than the design, tightened** to 0.75, which passes. |
| An idle peer learns its capacity within ten seconds | With a single partner, within 25%, not 15. With eight, 15 as before. | **Looser, a real loss.** One path's jitter makes the reading low: 79% to 100% of the truth over 60 runs. | **The old test was right, and is restored:** 15% with one partner too. It passes on its old seeds. The 60 runs were not repeated. |
| A stranger is probed only on request and is forgotten | The two have partners of their own, and the count begins after the handshake. Having no timer at all is checked 70 s later, with nothing sent meanwhile. | **Narrower, by design:** a peer with fewer than five partners measures its uplink against strangers. | **Accepted.** That an idle stranger is left alone is still checked where it is still meant. |
| No bytes, and no damage to real packets, can panic a receiver | Packets are recorded by a filter and injected. A third test forges a session's items. | Yes. Bandwidth probes pass no filter, so only the random bytes reach their frames. | **Sound.** |
| Senders that one forwarder makes up | They make real handshakes. The bound is a quarter of the sessions, not of the links. | Stricter, and some must get in. | **Sound.** |
| Hoarders of unfinished messages | Ten of them overfill the memory over real streams, which must stay in bounds, and the whole message is 8 MB, not 60 KB. | Stricter. | **Sound.** |
| Packets of every lane leave one round trip after a dial | Their order across lanes is not compared. | The time and the sender are as before. Order between lanes has its own test. | **Sound.** |
| Simultaneous diallers settle on one session | They talk for four thirds of the time for which a silent session is kept, which is now 27 s. | Yes, as before. | **Sound.** |
| Nothing is kept for a peer that stops | No second dial is expected: 4.5 MB no longer overflow a session. Memory and backlog must be zero too. | Yes. The limit on memory has the hoarders' test. | **Sound.** |
| Probes alone keep a session open | None is acknowledged, where a tenth might be. | Stricter. | **Sound.** |
| A few unanswered probes find a restart | One does. | Stricter. | **Sound.** |
| Postcards open once; a stray packet gets no answer | Items for postcards. Strays are also tried under our header. | Yes. | **Sound.** |
| Detours count against the upload limit (real process) | The guests pace themselves, since that can no longer be switched off. | Yes. They still offer many times the limit. | **Sound.** The same bytes must get through, under the same limit. |
| Admission | The peers exchange real datagrams. | Yes. | **Sound.** |
| `tidy` | `link` may import QUIC and TLS, and one file may name `std`'s types of time. A new test allows one reading of the clock, the origin. | Looser by just that. | **Accepted.** It is no fault test, and the exception is held to one file and one line. |
| A handover to a silent voter is called off | Proposals are now taken until the successor answers, so it checks that the handover ends. A twin, whose successor answers and then falls silent, checks that proposals wait and are taken again. | Yes, within the same second. | **Sound.** The twin has the old assertions. |
| A handover that arrives late costs no entry | It waits for the order to be given before it saves the entry that the successor lacks. | Yes. No assertion was changed. | **Sound.** |
| A birth record makes nothing of a wiped or former member | The parent's coordinator is not among the founders who leave. It happened to be one, so its replay was a stranger's and prepared no seat. | Yes. No assertion was changed. | **Sound.** It still checks that the replay prepared seats. |
| Accepting a deposed coordinator is caught | The deposed peer acts 2 s after it can be reached again, not at once. The others had given up their sessions with it, so its entry was lost and the planted bug never met. | Yes. Both runs are judged as before. | **Sound.** The guilty run shows that the entry still reaches the others. |
| Cells that are short of several voters are repaired ahead of the backlog | Ten must have been three short at once, and need not still be so 3 s after the last crash. There were ten, and one had been repaired by then. | Yes. Faults, timing and deadline are unchanged. | **Sound.** Only the check that the story reaches its case has changed. |
| A lost cell excuses the players in it (the swarm's waiver) | The two players lose their disks 5 s after the cell is lost, not at once. Its coordinator had been spared, and told one of them where its avatar was before it resigned. | Yes. The same players must be excused. | **Sound.** A player who is told the way rightly needs no excuse. |
| A missed line fails the gate only if it held | Its tiny worlds settle for 10 s, not 5. At 600 ms a round trip, a crossing was over after 2.2 s, but the audit came before the disks showed its last commit. | It tests the gate's verdicts, which are unchanged. | **Accepted.** It is no fault test. It does show that the checker needs a longer settling on very slow lines. |

The check found three changes that were not listed. The callers who fill the table of sessions come 10 µs apart, not all at one instant, with the same assertions.
The throttle's own test went with the throttle: `pace.rs` holds every second to the cap, but no longer floods after a long silence. And the test of the
window against replays went with the seals: the new window was tried with only five datagrams, so a test now replays 256, past its width.

The example `transport_cost` is gone: it timed a transport that no longer exists apart from the links.

A new story holds less than was hoped. At 20 ms of jitter up to one estimate of the capacity in ten is more than a quarter
off (73% to 127% over 60 runs), so it allows two such of nine, and none beyond a half.

What the ported tests found, each mended in a commit of its own:

- A session that was used before every tick never had its timer fire, so a lost packet was never repeated. Only the real process showed it.
- A bandwidth probe's own questions were taken for a queue, since an echo's time is rounded. One estimate fell to 11% of the truth.
- A sag behind a router with 50 ms of queue was taken for somebody else's upload, for good.
- A session that only forwarded was never replaced, and after 8 million datagrams would have panicked.
- A datagram cut off after its header passed for a reset.
- After a change of path QUIC kept the old round trip, and one loss cost up to 750 ms. Measuring afresh was not enough for a vote to
  arrive within 400 ms, so a forwarded vote is sent twice.
- A probe on a busy line read 48% high, since it took the scheduler's level for a real queue, and votes then waited half a second.
- Where 3,000 cells elected at once, votes filled each uplink and held back the winners' first entries, so the voters stood again, and the players never
  came into play. A member now does not stand while its own entries would wait. That left 700 handovers a second, of cells without players, from
  each strained peer to the next. A peer now hands over four of those a second at most, and all were in play after 14 s.
- A flood made a cell of three players change hands every 3 s, since small cells move off a busy peer, and some lines took 340 ms. A lively cell now stays.
- A hidden peer took itself for open when it and the stranger who called it had dialled each other at once. A call from somebody whom we have lately dialled now proves nothing.
- At 20 ms of jitter, 15 estimates of 108 were over a quarter low. Bursts that overflowed a short queue were lost and shorter ones were not believed, so only slow readings counted,
  and all were over before the noise had been learned. Five readings for three changed nothing (16), and longer bursts with them made it worse (23). With those, and believing the burst after a lost one, it is 5.
- A crowd's new coordinator averaged the rate of events up from zero, so it took the children of an inherited relay for itself. And one quiet second moved a child to the root.
- A window of 72 KB held a copy to one peer to 6.5 Mbit/s.
- Readings of the capacity were up to 23% high, because the least of five answers picks the partner whose floor is most wrong. At 2 ms
  of jitter, over 60 runs: the least gave 96% to 123%, the second least 90% to 107%, their mean 97% to 110%, and that over three readings (which must now also agree)
  97% to 109%. At 20 ms: 86 to 148, 61 to 133, 39 to 133, and 73 to 127. Longer bursts and a quicker estimate of the noise gained little.

## Votes in a small world

These changed with the rule that [votes.md](votes.md) describes. Somebody who did not make them checked them, by reading.

| the change | why | verdict |
| --- | --- | --- |
| The swarm and the checker take one voter of two running peers for a whole group. | That is the rule. Every earlier seed has 12 peers or more. | **Justified by the rule.** Nothing changes unless exactly two run. It also passes a lone voter of two equals, who are promised to vote both: only stories hold them to that. |
| The swarm waives a group of one or two with an unconfirmed disk that went back in time, and says so in its status. | Six of 2,000 new small seeds. Such a disk is promised to wait for its owner. | **Justified for a lone voter, but too lenient.** An old or damaged disk *anywhere* in the scenario will do, so the guard's false alarm at another peer is excused. So is a settled pair whose other voter runs with a later log, from which it is promised to catch up. And the 200 small worlds have no limit on waivers, where the 300 large ones have 15. It should name the peer, leave out that pair, and have a limit. |
| The real processes' `settled` allows learners that are not running. | Leavers stay members. | **Justified below nine running peers.** With nine or more an absent learner must still be dropped, and `settled` no longer waits for that. It should. |
| `a_friend_who_knows_better_…` also runs with friends who keep their copies. To have one who keeps none, it now lets them leave a world of eleven. | It asserted that a goodbye erases a replica. | **Sound, and stricter.** Both old cases keep all their assertions, the empty friend included, and there are two more. |
| The new `friends_whom_the_groups_dropped_…` has cells of 10 KB, where its first draft had 100. | It is about how soon copying begins, and 5.6 MB alone took its ten seconds. | **Weaker: a load was cut to a tenth after a failure.** The old test was wrong, since no time is promised for that copying, and `votes.md` reports the miss. But nothing as strict took its place. The case of 100 KB should come back, with its ten seconds counted beyond what the uplink needs for the bytes. |
| `two_histories_that_meet_…` has a fifth story, in which the friends can only send an image. | With the planted bug, none of the four merged any more, so the test could not show that the check is needed. | **Sound.** The four keep their assertions, and the fifth has the same. The planted bug now shows the need for the check only where an image is sent. |

Three more changes were not listed. The swarm demands play only of peers that have a player, which is sound. The week's three friends get 2.5 s to settle in,
where they had ten, which is stricter. On real processes, `a_whole_disk_that_is_rolled_back_is_caught_by_friends_…` now has friends who keep their copies, so
only the simulator tries one who hosts nothing.

**The audit's `groups_keep_five` failed on the new rule** (seed 71, 72 times), and now demands five voters or as many as still run, as its reader proposed. A third reader found that as strict as the rule allows. It held a world that dwindles to three to the old floor. In that record
no group had fewer voters than five or than the peers that ran, whichever is less. That is what it should ask.

### Made strict again

Nobody else has checked these yet.

| the change | why |
| --- | --- |
| `friends_whom_the_groups_dropped_…` has cells of 100 KB again, and its plain ten seconds. | It failed so. The friends now copy from each other as well as from the one voter, and it passes. |
| The swarm's waiver for a disk that went back in time names that very peer, and leaves out a settled pair. Of the 200 small worlds at most 35 may have a waiver. | As the reader asked. 27 have one, and 2,000 seeds pass. |
| On real processes a rolled-back disk is again caught by a friend who hosts nothing, and `settled` waits for absent learners to be dropped where nine or more run. | As the reader asked. |
| The week without an always-on peer also runs with new addresses. | The simulator now has a rendezvous. |

### Replaced

Nobody else has checked these yet.

| the change | why the old test was wrong |
| --- | --- |
| Four stories of the group let the coordinator log its change before they hold back its messages: three that use `die_having_committed`, and `half_of_a_group_finishes_a_logged_removal_…`. In the last, the entry that must be saved now follows the removal. | They are about a change that is in the log. An even group now commits an entry first, so holding messages at once kept the change from being logged. No assertion was changed. The old timing is now `half_of_a_group_cannot_make_itself_a_majority`, with the opposite outcome, which is the fix. |
| `nobody_is_fed_by_a_coordinator_or_a_relay_that_they_were_not_assigned_to` compares the most watchers fed with the same world without the demands, not with the moment before. | On a new draw the coordinator itself assigned a watcher to the root 60 ms before the failing count. Where the tree stands still, the two are the same test. |
| `a_cell_that_outgrows_most_of_its_hosts_…` demands that nine in ten of the last 80 writings are refused as overloaded and the rest saved, where it demanded the refusal of the 241st. | On a new draw all five full hosts reported 74 KB of room two seconds before that one, as their logs had shrunk, and the cell took five writings. It had refused the 113 before them. |
| The live lab reads all disks before it records any, and records older configurations and new replicas first. | `frozen.cells_ever` counted 16 and 6 cells in two weeks. Each that we traced had both of its voters running, and the second disk was read 0.1 to 0.5 ms after the first. The checker is unchanged. |
| In a `[week]`, each friend starts with every cell's chunks, unless `copies = false`. | Real peers of a small world keep those, and the simulator has no shell to do it. It makes the week lighter, so `votes.md` reports both. |

## Finding a world

`two_friends_behind_routers_meet_through_the_dht_with_no_open_peer` failed in five runs of eight while its five DHT nodes shared one address. They now have one each.

**Checked by a second reader:** sound. A client keeps one node for each public address, so the old setup was a DHT of one node, and not the same one for each peer.
Both friends are still behind port-restricted routers, both move, and they must talk before and after. The first draft was never committed, so its limits could not be compared.

## The model of QUIC

`the_model_recovers_from_loss_as_quinn_does` failed after an unrelated change, with a tail of 320 ms against quinn's 273. The test was wrong: on four sets of seeds
quinn itself gave 273, 330, 419 and 429, since one slow handshake or one fall of the pace delays hundreds of messages. It now loses only QUIC's datagrams,
and spares the handshake except where the dial is what is measured. It has up to three times the runs. Its bound of 10% is the same, and that on the
messages that arrive is now 2%. quinn's five sets now give 200 to 204.

**Checked by a second reader:** sound, with one gap. A lost handshake with messages queued behind it is no longer compared.

## Handovers that are never called off

Five stories in `group/tests/stories/elections.rs` asserted that a coordinator calls a handover off and goes on. It no longer can, so they were replaced by four that demand the same
of the cell: that it is open again within the same second when the successor is silent, or when nobody hears of the handover; that a late order deposes nobody and costs no entry;
and that one trip from the coordinator is enough and saves its last entry. They no longer demand that the *same* peer coordinates afterwards, in the same epoch.

## The Windows launcher

`the_launcher_joins_and_backs_up_and_its_peer_says_goodbye_…` failed at its first run, and the launcher was wrong: started again within two seconds of being killed,
it took the peer that was still leaving for one that somebody else was running. It now waits for the folder. The failure also showed that one line of the test could not
fail. It waited for the folder's lock after each round, but Linux does not see Wine's locks. That line is gone, so the race stays in the test, and the last
round now ends only when the peer no longer answers.

The tests' harness now also gives a restarted Windows peer another port if Wine still holds its old one. On a busy machine Wine leaks a killed program's
sockets now and then, UDP and TCP alike: see [installing.md](installing.md).

**Not yet checked by a second reader.**

## Spread over failure domains

Both were changed after their first runs had failed, before they were ever part of the suite.

- `providers::after_an_hour_of_churn...` audited while peers were still arriving: its scenario lasted 70 minutes and the story 61. A trace showed the "stuck" transfer to be that of
  a newcomer who had started 5.4 s before the audit. The scenario now ends its churn at 60 minutes, before the provider goes dark. Peers, seed and checks are the same.
- `guests::` expected five friends and four guests everywhere. Where a friend invited the guest, that friend's own branch is held to a minority too, so seven voters are right. They now
  name the number of voters, and demand that all of them run and that the guest has fewer than half. A group gets up to 40 s to settle, not 30, since cells are born all the while. That the guest
  never has a majority is checked every 5 ms throughout, as before. The same failures also showed a real fault, which was mended: a friend beyond the 32 peers nearest to a cell was never recruited.

**The swarm's demand for whole groups** wanted a vote for every running peer, up to nine. That contradicts holding a branch to a minority. It now also accepts a group of three or more in which every voter serves,
as many peers as before run with a replica, and every running peer without a vote is in a branch that has exactly the largest minority. Seeds, faults and limits are the same.

**Not yet checked by a second reader.**

## Keys that cost nothing

A guarded world now refuses such keys at the handshake and for avatars. These tests used them in guarded worlds, and failed. Only their setups changed: no limit, timing, load or seed did.

- The three floods of connections in `link/src/transport/tests/floods.rs` need thousands of keys, at seconds each. Their transports skip the check of the work, and keep the rules on addresses. A new test there holds the handshake to the work.
- `detours_and_quics_own_traffic_count_against_the_upload_limit` now finds two real keys, before its clock starts.
- The tests of lodging, of backups' surveys, of the random log's format and of the QUIC model now use relaxed worlds.
- `log_in_elsewhere`, in the clients' stories, now has a real invite.

The audit waited 2 s for an invite, which was given at once. It now waits 6, since a peer whose home cell does not answer gives one after 4.

**Not yet checked by a second reader.**

## Two process tests whose worlds were one branch

They were written while groups were not yet spread over branches, and waited for every peer to vote in a world where one branch had the majority, which is now forbidden. In
`a_whole_disk_that_is_rolled_back_…` the eight newcomers are now invited by the founder. `an_expulsion_takes_a_branch_…` has two more of the founder's guests, so that the expelled still have votes
to lose. Their faults, limits and assertions are the same, but for the count of guests.

## What the next reader found

It read each entry from the restored small-world tests to the one above against its diff, and found them as strict as before, but for four. All four are mended since: see [bug 68](bug-68-weak-and-lucky-tests.md).

- The swarm's test of a whole group adds one vote at a time, so it accepts three voters of three branches where five would be allowed. It also counts stale folders as replicas.
- `after_an_hour_of_churn_…` has its outage and repair after the churn has ended. The churn should end only before the audit.
- In `guests::`, groups were given 40 s to settle, not 30, after a failure. Newborn cells should be exempted instead.
- A `[week]` whose friends start with every chunk is a lighter workload, and nothing still runs with `copies = false`.

Since that reading, the Windows tests' `mixed_world` was changed for the same reason as the two process tests: it was a chain of invites, and the founder now invites all but one. **No second reader has seen that.**

Two changes had no entry. An ignored model check of a thaw, with a change of voters, an election and an old disk at once, was deleted since it never finished. And the process tests and the audit now found sandbox worlds.

## Still looser than the promises

- In `live` the checker cannot see when a removal was logged. So it would pass half of an even group that began one after losing its
  majority, or that answered up to 2 s before any disk had the smaller roster, as in seed 662.
  The same half's stale mark could pass up to 2 s late, if the view is not checked before the removal shows.
- The checker cannot tell a reboot from a crash, so it excuses a bare majority without a coordinator after either. The
  group's stories, and the swarm's demand for recovery, do hold a bare majority to resuming after a crash.
- An audit is not held to the last 2 s before it was asked for. No new actions are sent while a run settles.
- The lab's players act on a scene whose mural has not come. A peer waits 1.2 s for it, so `join_ms` and `cross_ms` leave
  out the rest of a slower one.

## With the fixes of the review's bugs

A second reader, who wrote none of them, read every change to an existing test since `ac880b5` against its diff, and ran nothing. Mechanical changes are left out.

| test | what changed, and why | verdict |
| --- | --- | --- |
| `ground::no_patch_…` | Up to 16 rounds, not 8, until ten patches have changed, since the players' dice fell otherwise. | **Weaker.** It loses no check of safety, but ground that settles half as fast now passes. |
| The group's `a_shedding_that_was_under_way_…` and `two_voters_resume_though_…_a_promotion_…` | Their text is the same. But a roll call now comes before a change (bug 20), and they hold its messages back. | **Weaker.** The change is never logged, so neither reaches its scene. |
| Seven other stories of the group | They wait for the roll call, with `Crew::log`, before their fault. | As strict. |
| The swarm's waiver | An excuse needs a fault that led to it, judged by the roster of that moment (bug 67). | Stricter, but for the next two rows. |
| | A pair that has logged a third voter counts as a bare majority even if the third runs. | **Weaker.** The third had to be gone. |
| | A ward is excused while its custodian is. | Weaker, by the ruling on thaws. |
| The swarm's recovery | Votes may be withheld only from five voters on, and two always-on peers must both vote. The clock starts after the last visit that was put off. | Stricter, or as strict. |
| `own/day-and-night` | It has the model of the DHT. With the peer mended, a guest still had an invite whose open peers had all left for good. | Weaker, as bug 41 allows. The DHT helps every peer for the whole run, so only `own/small-hours` and the swarm still show a night without one. |
| `guests::`, and the tests of `minority.rs` | Three friends stay, not two, groups keep five voters, and an outsider without a seat does not count. Two friends now crash out of nine voters, not seven. | Weaker, by the ruling on branches. The assertions are kept, and two outsiders are shown to cost nobody a vote. |
| `guests::`, `providers::after_an_hour_…`, `weeks::` | 30 s to settle again, churn through the outage, and weeks without copies too (bug 68). | Restored, as the last reader asked. |
| Stories of thaws, `scattered`, the fuzzer, the swarm's seeds of thaws | Their worlds choose thaws. All other worlds now have none. | As strict, by the ruling on thaws. |
| `limits::a_peer_that_nobody_can_replace_…` | The first murals are 50 ms apart. Back to back they reached the limit only through bug 46. | As strict: it must still refuse, and stay within its room. |
| `planted::a_player_is_not_led_…` | Whole disks are rolled back, since known copies no longer make a second history (bug 3). | As strict. |
| `a_damaged_backup_or_folder_…` | `new --from` no longer refuses a damaged log (bug 13). A new test demands all that can be read, and a warning. | As strict. |
| The rules' test of letters in any order | A mailbox keeps the last to arrive (bug 5), so each of the 50 orders is compared with its own exact result. | As strict. |
| `floods::senders_that_one_forwarder_…` | The honest forwarder has an address of its own, since allowances go by address (bug 49). | As strict, but that two forwarders in one house now share one. |
| The models of restarts and thaws | They allow an undone change, and a bound voter that tells of its log. The properties and scenes are kept. | Stricter. |
| The fuzzer | Six peers, longer tapes, and a few seeds of each kind of message in place of all (bug 66). | Wider. |
| Lookups beyond the bound, the fullest cell, an untouched cell's size, the host name on disk, the page's puppet | They follow the new outcome, bounds and formats. | As strict. |
| `audit/`, against the review's `overlapping_faults.py` | Every check, scene, limit and falsified record is kept. Groups need five voters, not three. There are three more checks, and a second look after a mass goodbye. | Stricter, but that with thaws a cell is excused while its custodian is silent, by the ruling. |
| The swarm's whole group | It tries every set of further voters, and counts only seated replicas (bug 68). | Stricter. |
| The swarm's waiver, for refilled seats | A seat that a fault emptied counts only once it is confirmed, and a peer left with no invite gets one. | As strict as at `ac880b5`, where such a seat never counted. |
| The simulator's last audit | A cell without a coordinator is audited by its best log, whole. | As strict: a saved action must be in the log that would win. |
| `invitations::the_worlds_secret_…` | It waits up to 1 s for a handover to end before it begins. | As strict. |

**Not weaker, but loose.**

- The kept seeds 2020270613 and 2020270668 were drawn with thaws, and are replayed without. Nobody has shown that they still fail without their fixes.
- The swarm still excuses a pair that stays frozen after one log was damaged, which the ruling on bug 13 puts inside the promises.
- Nothing was changed for the audit's `seen_promptly` in a small world (bug 68).

It read up to `e161155`. **The three rows in bold were then mended** as it prescribed: `ground::` has its eight rounds again, and digs two patches in each
for certain; the two stories log their changes; and the swarm wants the third voter gone.

### With later fixes

Another reader, who wrote none of them, read the changes since `e161155` in the same way, and the swarm's excuses for refilled seats again.

| test | what changed, and why | verdict |
| --- | --- | --- |
| `ground::no_patch_…` | Eight rounds again, with sixteen patches dug for certain beside the players' own. | As strict: the limits and assertions of `ac880b5`, under more load. |
| The group's two stories of a change at a power cut | They log the change before the fault. | Restored. Both reach their scenes. |
| The swarm's waiver, for a pair with a third | The third must be gone again. | Restored. |
| The swarm's waiver, for refilled seats | Among three or more, a seat whose disk a fault took counts only once it is confirmed. | As strict as at `ac880b5`, but for two old disks in one group, which L6 allows. |
| | A pair awaits its owner if both logs leave the emptied one as the only voter. | Weaker, by L5 and L6: it may have saved alone. |
| The swarm's recovery | A peer that lost its disk and lineage, and never had an invite, gets one and must recover. | Weaker, as S1 requires. |
| | A newcomer also gets another invite if the hidden peers in its own have no running go-between. Kept seed 2020270668 had failed again. | **Weaker.** That is the very symptom of bug 41, so neither the seed nor the swarm would see it come back. One story still would. The ruling allows a model of the DHT, and R6 asks nothing of a guest. |
| The swarm's `truth.rs` | A held player must be told within 10 s, and a recovered world must report nothing (bug 56). | Stricter. Its exemptions take nothing from an older check. |
| | While a peer still reports something, the run goes on for up to 60 s before the last audit. | **Slightly weaker.** The disks had 10 s. |
| The audit's `follow_advice` | It skips advice that asks for nobody, which is new (bug 56). | **Weaker,** though all advice of the old kind is still followed. A peer that named nobody used to fail `nobody_is_left_guessing`. Now "the reason is unknown" passes both, even while voters are away, against G11. |
| Tests of `waiting`, `doctor`, the page, viewers and letters | Their literals have the new fields. | As strict. |

**Not weaker, but loose.**

- `truth.rs` excuses the alarm of a lost chunk even where no fault damaged a disk, and one excused cell exempts every peer from reporting nothing.
  It takes any reason for a hold, `unknown` too. Only `swarm/tests/advice.rs` demands names.
- `ground::` asks for ten changed patches of the sixteen that it digs, and ignores the outcomes of those strokes.
- The fuzzer's kept corpora were renewed, and were not compared.

It read up to `9d17ae2`.

**The three rows in bold were then mended** as it prescribed. The newcomer gets no second invite, and the kept seed has the model of the DHT, as `own/day-and-night` has. The audit fails a
`status` that names nobody for want of voters, though no falsified record shows that yet. The swarm audits on time, and waits for a complaint to pass in a second run.

A third reader, who wrote none of them, read the changes since `9d17ae2`, and found those three rows mended: the newcomer's excuse is gone, the audit fails advice that has neither a name nor a cause, and the swarm's last audit is on time.
`crowds::a_relay_that_alters_batches_…` failed with 73 altered batches because the first relay fed only three children; it now takes the busiest, with the same seed and limits, which is as strict.
So are `a_founding_that_fails_…` (its limit on files grew with the key file, so that it still fails while writing the world), `custodians::a_recruit_is_heard_…` (the same three cases and 45 s, in a function) and the tests that only gained a field; the fuller hosts of `costs::` and `a_high_id_is_not_called_taken_…`, whose refusal must now wait, are stricter.
**`views::a_mailbox_shows_a_letter_…` is weaker in part:** it gained changes of coordinator, but lost the world of nine in which it showed bug 118, and every reader now peeks once before the letter, so no first peek is judged.
**The two tests of damaged small files in `store/src/files.rs` are weaker though unchanged,** since they damage a bare triplicate, and since bug 132 the key and the profile are not written so.
It read up to `ee3a90e`. Both were then mended as it prescribed.

`two_backups_with_one_process_id_…` failed under Wine, where a removed draft is listed until its holder closes it. There it now counts the drafts after that, and on other systems both before and after.

### The last changes

A fourth reader, who wrote none of them, read the changes since `4f5c02c`. It held the swarm to its rule: a cell is excused only if the faults took a majority of its group as it was when they struck, or for a wait that
a ruling allows, and never for a roster that the peers went on to make.

| test | what changed, and why | verdict |
| --- | --- | --- |
| The swarm's waiver, for pairs | A running pair with one lost log is not excused, nor one with a disk emptied and the other rebooted, nor one whose former third runs with its disk (bug 140). | Stricter. |
| | A pair that was three is excused if the faults took the third and set one of the two back. | Weaker, with ground: that is two of three. |
| | A lone voter is excused if its own disk still says two, and the other has gone (seed 401082). | **Weaker.** The other may have said goodbye, and left believing that it had handed on. That is bug 154: the swarm would not see it come back, and the part that is not mended has no expected failure. |
| The swarm's waiver, for a bare majority | It may be of the roster that a logged undoing would bring back (1000400879). | Weaker, by the ruling on L2. The losses are still counted against the group of their moment. |
| The swarm's waiver, for players | One whom an excused cell has yet to deliver, and who is in no other, is excused (400032). | Weaker, by L4. |
| The swarm's goodbyes | One must hand on only if an open peer stays (400865). | **Weaker.** Goodbyes alone may now ruin a group while friends stay, which is bug 17. No ruling excepts hidden friends. It even excuses an open host who leaves one hidden friend, where nobody needs a go-between. |
| | Where nobody stays, they are counted against the roster that the last of them left (1000600132). | **Weaker.** The peers made that roster. The documents do give the votes to the last to quit, but the swarm takes any roster at all, whoever got them. |
| The swarm's group at a fault | Any change in the log of a disk that is lost counts, since its acknowledgment may be on the way (1000600140). | **Weaker.** It also counts a change that nobody else had and that was never committed, and one on a stopped peer. One such moment excuses the cell for the rest of the run, as it might bug 20. |
| The swarm's whole group | Votes may be withheld by the lineages that peers had before they lost their disks (400604). | **Weaker.** The peer's own rule is that the last lineage counts. By reading, a coordinator that has one never asks again, so a stale one kept a group of 17 peers at five voters. No ruling allows that. |
| The swarm's recovery | A newcomer whose invite rightly named three open peers, all gone for good, gets the model of the DHT (1000102670). | Weaker, as R6 allows. It must still recover, and an invite like that of bug 41 gets no help. |
| The swarm's `truth.rs` | The ten seconds go by the peer's clock, if that is over a tenth slow (1000400319). | Weaker, as GUARANTEES.md already said of every deadline. |
| The judge's whole replicas | An outdated replica does not count until it is confirmed (1000101107). | **Slightly weaker.** Right where a fault took the disk, but it holds for one that is falsely called outdated too (bug 96). The judge then calls the cell frozen, and the swarm's recovery does not ask for confirmation. |
| The judge's `stuck_transfer` | A transfer may hang if either end is frozen, in every run. In the swarm, so is a cell that awaits an excused custodian (2000400313). | Weaker, by L4 and the ruling on 21: a frozen source can end nothing. Duplicates and losses are judged as before. |
| `always_on::friends_whom_the_groups_dropped_…` | It failed after bug 141 added an fsync. It read a judge that lags, so its 10 s were 9.06 by its author's measure. It now reads the present. | **Weaker,** by 0.94 s. The lag was a flaw, but the fix cost far less than was gained. It hides no bug. |
| `stalls::a_stall_that_nobody_has_foreseen_…` | It failed on a true report: it wanted silence after 5.6 s, and a campaign may wait 8 s. It now wants every cell led within 9 s, and silence 1 s later. | The old one was wrong, and passed by its draw. Stricter on what it is about. An empty cell has longer to elect, of which nothing was promised. |
| The audit's `groups_keep_five` | It failed with eight running, where the documents have no floor of five. A group may now be short in one report, if it has lost only the dead. | The old one was wrong. **The new one is weaker than it says:** a group that goes from five to four, three and two in successive reports passes, with six running. So does one that grows and is still short. |
| The audit's `seen_promptly` and falsified records | A second calm, in which nobody crosses, and one more lie. | Stricter. |
| `thaws::a_cell_thaws_though_…` | An expected failure that could never have passed. It now wants a saved action and an alarm. | Stricter. |
| `forks::nor_after_thousands_…`, `invitations::it_is_tried_again_though_…` | Expected failures that now pass. The second waits for the new invite to admit its peer, and for a saved action. | Stricter. |
| `given_up::a_second_loss_…` | It keeps the counter, takes five clocks, and passes. Without the counter it stays an expected failure. | As strict. |
| The group's `restarts::a_copy_is_not_confirmed_…` | One finishes the second write of bug 141. The other also runs with a demotion. | As strict, and stricter. |
| The models of restarts and thaws | They follow the peer's new rules for a third voter and for claims. Properties and scenes are kept, and each new guard is shown to be needed. | As strict. |
| `stored::wards`, `outages::a_stale_host_…`, `lodging::`, `checkpoint::`, the launcher's backup, and literals that gained a field | The first leaves out mere claims, which are new. The others moved to a helper, or assert more. | As strict. |

**Not weaker, but loose.**

- `the_same_end_excuses_nothing_if_no_fault_led_to_it` takes away all faults, so it would pass however wide an excuse were. Four excuses have no other twin.
- The model of the DHT that one newcomer earns is given to its whole world.
- `thaws::a_cell_thaws_though_…` takes any one alarm for `chunk_lost`. The story of the stall no longer reads `status` after its players have acted.
- `groups_keep_five` fails a sound group that takes longer to recruit than the 0.8 to 1.8 s between two reports.

It read up to `ab9f1b5`.

### The fifth reading

A fifth reader, who wrote none of them, read the changes since `ab9f1b5`. It ran nothing, so its verdicts are by reading.

**What the fourth found weaker has been restored, but for one story.** The swarm no longer excuses a lone voter whose disk still says two, goodbyes that leave only hidden peers, the roster that the last to quit left, or
votes withheld by a former lineage. Their seeds are still kept, and the peers were mended instead ([154](bug-154-leaver-told-too-soon.md), [190](bug-190-forwarder-quits-too-soon.md), [191](bug-191-stale-lineage.md),
[192](bug-192-shed-in-vain.md)). A change in a lost disk's log counts only if its process ended and the change was committed within 1.5 s, and a twin shows that. No voter of a cell that must recover may end outdated.
`groups_keep_five` lets a group be short only just after a report in which it had enough, and its twins include the two cases that had slipped through. Two further allowances were added and taken back whole. What they would
have hidden of [187](bug-187-two-branches-share-a-world.md) has an expected failure, as has [194](bug-194-pair-in-a-large-world.md).

**`always_on::friends_whom_the_groups_dropped_…` is weaker without ground.** Its lone voter had a line of 3 Mbit/s. Now all have 10, and the limit is 6.5 s. That is a tighter bound on delay, but on a lighter load, and the load
was not what was wrong. The thin line is the case that once failed, and was mended by having the friends copy from each other. At 3 Mbit/s two copies from the voter take 15 s, so the story could not pass without that. At 10 they take
4.5 s, so it may. The old lines should come back beside the new, with 9.5 s, the slowest of the eight draws.

**The swarm's excuse for a pair that lost both disks (1000601466) has a ground, but is wider than it.** If both are gone at once, nobody can confirm either (L6). But it asks only that each lost a disk at some time of the run, and
that both end outdated. So it also covers one loss that was mended long before the other, followed by a peer that is falsely called outdated, as in bug 96. A pair with one lost log is promised to recover. It has no twin:
`a_pair_is_not_excused_for_one_lost_log` is older, and is decided before this excuse is reached. It should hold only if the second disk went before the first had been replaced and confirmed.

**`given_up::a_loss_that_is_accepted_beside_a_friend_…` had become wrong, and its replacement is slightly weaker.** Since [171](bug-171-friend-with-a-given-up-history.md) Bo is recruited into the history that went on, so Ann
need not coordinate. But the new check takes any epoch above the last that Bo knew, and one election in the history that was given up gives such an epoch. So it would pass if Ann had been drawn into that history, or had dropped
some cells. It should want every cell that she had before her restart, at no lower an epoch, under a coordinator that says the same.

**The rest is as strict or stricter.** The random test of a cell reports every failing seed, not just the first. The chat's test refuses three more marks. The store's test of a mended log also runs with a peer that ends at once.
One scene of `outsiders` moved unchanged into a helper, some helpers became public, and some literals and the records' schema gained an era. No model and no rule of the judge changed.

It read up to `a01778a`.

**Two were then mended as it prescribed, and the pair's excuse only in part.** That asked at the second loss whether the first voter was confirmed, and so forgot that it had been if it was down just then. Now a loss is on
record until its replica is seen confirmed, and no longer. The twin has a third case for that: the first is mended, and then stopped with its disk kept.

### The sixth reading

A sixth reader, who wrote none of them, read the changes since `bf2873e`, and commit by commit those to tests that were new since. It ran nothing, so its verdicts are by reading.

**The four stories of thin uplinks in `repairs::` are weaker without ground.** A player had 5 s for each action while the group was repaired, and now has 15. The longest wait that [228](bug-228-slow-images-never-refill-a-busy-cell.md)
records is 7 s, and 15 s is that of the design which it rejects. The median does not see one long wait. The 5 s should come back. A story that then fails should be mended in the peer, or be an expected failure at 5 s beside a copy that allows 8.

**`outages::nor_do_three_or_four` was wrong, but its replacement is weaker than it need be.** Three outsiders hold a branch to a minority, so nine voters are not owed (the ruling on 19). But five at any moment now pass, even if
recruiting stops there. It should want nine members, of whom at least five vote with three hosts and seven with four, and the same 30 s later.
**`nor_do_they_after_the_vote_…` lost its cases with three hosts** for the same reason. Those three should come back beside the four with two, with that demand.

**The audit's excuse for a silent custodian has a ground, but is wider than it.** `status` stops naming one after 30 s, and the ruling on 21 still holds then. But the name is kept until the whole world is next whole, so it also excuses
a cell that has resumed since, and stopped again for another cause. It should be forgotten once a survey shows the cell with a coordinator of a later epoch, or a plateau finds that it answers. The twin needs that case.

**`given_up::he_is_recruited_…` asks more, but has dropped two things.** Its old form wanted Bo recruited while Ann ran on. Now she is restarted first, so it would pass if only that mended it. And once he is recruited nothing bounds her epochs,
so the two may have deposed each other for a while, as in [196](bug-196-given-up-voter-takes-the-era.md). A handover is a ground for one more epoch only. It should want him recruited before her restart too, and every cell that she had at an epoch at most one higher.

**Two scenes were changed where one should have been added, and are slightly weaker.** In the group's `a_bare_majority_resumes_with_one_…` and `so_it_does_if_its_poll_…`, B now waits 20 s alone, so the timing that showed
[186](bug-186-marked-voter-of-a-new-pair.md) is no longer run. They should run with no wait as well. The first story of `lost_seats` had nine cells, a goodbye and 15 s, and now has eight, a crash and 12 s. It should run both.

**The rest is as strict or stricter.** The swarm's excuse for a pair is now as narrow as the fifth reading asked. The expected failures of 21, 155, 176, 187 and 194 pass with their scenes and limits. Two scenes of the audit wanted an answer
from three voters of six, and now leave a true majority. The fuzzer's seeds must reach their handlers. The story of a forged fellow has longer to set its scene, and asserts more. `lodging::` follows its limit back to 6,000, and the floods
make room as a peer does. The model of thaws gained a property and lost none. Three tests that one commit removed by mistake came back unchanged. No rule of the judge changed.

**Not weaker, but loose.** The stories of thin uplinks allow 240 s for a repair. The audit excuses any majority whose custodian is silent, though half of an even group that has not promised now needs none.

It read up to `15ad437`.

These were then restored as it prescribed, and pass, but for one demand. With four stale hosts the group seated only three of them, and so had five voters and not seven, which the ruling on 19 allows. That story asks for nine members and five voters, at once and 30 s later.

### The seventh reading

A seventh reader, who wrote none of them, read the changes since `15ad437`, and commit by commit what was removed from stories that were new since. It ran nothing, so its verdicts are by reading.

**`aside::tests::held_logs_are_pushed_out_last_…` is weaker, and by more than its ground.** Four held logs all stayed for a week, and now two of them go. [245](bug-245-newcomers-lock-the-regulars-out.md) is a ground for the first,
which makes room for a fifth held log, and that loss has its expected failure. But the second is pushed out by a log that is not held, which the old rule just did not keep, and nobody was refused for that.
The third case should want `[0, 1, 2, 4]`: where four are held, one that is not is dropped, unless it is the first that gave way to a custodian. If the peer needs that log, the case should be an expected failure of 223.

**Three stories of thaws are weaker, with a ground.** Two in `thaws::` and `thawed_pages::a_superseded_replica_is_kept_…` wanted the old replica erased, which [176](bug-176-seated-peer-is-a-second-witness.md) forbids on a custodian's word.
They now want it stopped and set aside, in the same times. But an erased replica could never run again, and this one runs after each start, which none of them tries. `a_cell_resumes_with_all_that_it_saved_…` should then restart
the late voters, and 120 s later want again that each has given way, that the successor keeps a seat, that the player gets through with its satchel, and that the promises are kept.

**The story of an expelled signer in `referrals::` was removed where it should have been turned.** It was new, and expected to fail, but the lone voter recruited, and nobody traced why.
It should come back as an ordinary test, with its scene and limit.

**What the sixth reader prescribed is restored, but for one demand.** The 5 s, the cases with three hosts, the nine members and the second look, the audit's narrower excuse and its twin, Bo's recruiting and Ann's epochs, and both timings of
the two scenes are there. `nor_do_three_or_four` wants five voters with four hosts, not seven. That has a ground, since the group need not seat all four, and the story is stricter than it was. It could want seven wherever all four are seated.

**The rest is as strict or stricter.** The expected failures of 203 and of the dials in 234 pass with their scenes and limits, and the first also with five hosts. The stranger's feed is tried in two eras, and only its control has moved.
A replica that is kept must now run. `--accept-loss` must say more. Some helpers became public, a forgery can name learners, and the recorded formats follow the new messages. No model, no rule of the judge and no excuse of the swarm changed.

It read up to `bc48d47`.

The first three were then restored as it prescribed. The story of four stale hosts still asks for five voters.

### The eighth reading

An eighth reader, who wrote none of them, read the changes since `bc48d47`, and commit by commit what was removed from stories that were new since. It ran nothing, so its verdicts are by reading.

**`partial_losses::adoption::` has lost a case without ground.** The friends came back 0, 1.5, 3 or 8 s apart. With the second fix of [269](bug-269-adoption-of-a-child-that-cannot-run.md), 1.5 s became 0.5 s, and nothing says that it was wrong.
It should run all five. If 1.5 s then fails, that is to be mended in the peer.

**`a_home_that_is_ahead_of_the_avatar_does_not_stop_its_player` is weaker though unchanged.** Since [260](bug-260-old-copy-outranks-the-played-one.md) the player's first knock dates his avatar, so his home is no longer ahead when his cell stalls,
and the story would pass without the fix of [248](bug-248-home-ahead-of-its-avatar.md). Its sibling, `a_crossing_that_ends_between_two_answers_…`, noticed that it had no search, now puts the home ahead by `Lie::MovedSince`, and is as strict.
This one should also run with that lie, told after he has sailed, and want a search.

**The judge and `View::permits` have a ground for letting a cell's numbers leap, but are wider than it.** After a loss the rules do leap ([270](bug-270-item-ids-after-a-loss.md)), and a repeat or any other gap is refused as before.
But neither knows the era. So a leap also passes where no loss was accepted, which is every run of the swarm. It hides no lost or doubled item. The swarm's last audit, or the judge until the cell has elected in a later era, should want the next number below 2^52.

**The swarm's excuse for a pair that lost both disks is wider, with a ground, but its twin does not try it.** It now holds if each is outdated or known to be a copy. A known copy confirms nobody, and L6 does not promise that two such disks recover.
The second must still have gone before the first was mended. But the twin's other case takes only one disk, so it is decided before the new condition, and would pass if that were always true.
`nor_for_two_old_disks_…` needs a case in which both are put back, one with nothing to show that it is a copy, and the two are kept apart. That must not be excused.

**`long_lineages_take_no_more_room_…` is weaker, with a ground.** Its 1 MB was of all that is passed on, and is now of what is stored. That is the recorded cost of [252](bug-252-fewer-expulsions-were-kept.md), and
`lineages_that_share_nothing_…` holds the disk to the bound. But the flood's 200 long lineages used to overfill the set, and now fill a fifth of it, so no test passes on the 13 MB. The flood should also have enough of the longest to overfill it, with the same limits.

**The longer lie in `outsiders::an_honest_peer_that_a_liar_has_seated_…` is as strict.** The old one was wrong: it wanted the attack to succeed within the very 300 s for which a victim believes in the true voters. What is checked afterwards is the same.
But `nor_is_it_erased_if_the_liar_passes_for_the_cells_custodian_too` still has 300 s, and there they also bound the attack that must *fail*, which may so end before it is believed. It should have 360 too.

**`an_expulsion_that_a_full_disk_cannot_keep_…` is slightly weaker, with a ground.** It allowed 8 s for the answer, and now 10, since the peer now waits seven seconds for its disk and not three. A client waits 13.

**The rest is as strict or stricter.** The expected failures of 241, 242 and 243, and the two of 155, pass with their scenes and limits. The two strangers in `forgeries::` no longer give their own lie away, which makes the attack stronger.
`lodging::` has longer ids, follows its limit down to 5,000, and keeps its bound. The two variants of the restart model have the steps and properties that they had. With one renunciation so has the model of thaws, and it gained scenes with two.
One of its scenes has five states more. Its symmetry breaks ties by a hash that has changed, which would explain that, but it was not traced. The stories of pauses, of hundreds of wards and of adoption moved into helpers.
`pretenders::`, `restores::`, the first sails, the expelled signer and the page have more cases or assert more. Some helpers became public, and some literals gained a field. What the seventh reader prescribed is there.

**The sixteen new expected failures are sound:** those of 17, 21, 103, 155, 175, 211, 228, 236, 241, 243, 250, 251, 252, 254, 255 and 263. Each has a fixed seed and no real clock, expects the words of the one assertion that shows its symptom,
and would turn red once that was mended. A scene that is checked and not set fails with other words.

**Not weaker, but loose.**

- The laden avatar of `lodging::` has made no crossings, though since 260 that count may take nine bytes, in its passport and at its home. The bound has little to spare.
- The expected failure of 228 does not ask whether the promises were kept, so a cell that had stopped altogether would pass for it. That of 263 takes any outcome but `saved` for a refusal.
- Three scenes of `forgeries::` still give an attack 300 s to succeed.

It read up to `e3f4e3e`.

What was then done. All of it passes, and the peer needed no change.

- `adoption::` runs all five gaps.
- `a_home_that_is_ahead_…` runs each stall with and without the lie. With it, those of 6, 8 and 11 s must end in a search. That of 4 s leads to none. The story fails again without the first fix of 248.
- At the end of each run the swarm wants every replica's next number below 2^52, or fails with `leap`. `numbers_of_a_later_era_are_noticed` shows that it sees one. The judge itself still knows no eras.
- `nor_for_two_old_disks_if_one_is_not_known_to_be_a_copy` is the further case, with a control. It fails if the new condition is always true.
- The flood also has 1,200 of the longest lineages, one to a message, with the same limits. The true expulsion comes 8 s before the end, as in the other cases, and the set must have filled. Each peer sends 226 kbit/s, and the largest record has 146 kB.
- `nor_is_it_erased_if_…` has 360 s.

The three loose points are as they were.

### The ninth reading

A ninth reader, who wrote none of them, read the changes since `e3f4e3e`. It ran nothing, so its verdicts are by reading.

**`quic_model.rs` is stricter but for repairs, where it is weaker, on a ground that is not yet shown.** It failed on its one seed, with a mean repair of 4.24 s on the model and 3.16 s on quinn, against a bound of 20%.
That seed is kept, the other seven bounds now hold on four, and a steady bias in repairs now fails at 10%. But no single seed's repairs are bounded: one may be 40% off, or more if another leans the other way.
Chance is a likely cause, since the model has not changed. But the range of 2.8 to 4.9 s is between seeds, and on seven seeds of eight the two were within 10%. Nor does one repair of 13 s explain it:
a third more on thirty repairs is 32 s, which takes three or four such. Nobody traced them, so they may be a fault of the peer's or the model's.
They should be traced, or quinn shown to differ as much from itself with the same crashes. Each seed should hold `repair_s.p50` to 20%, and at most one of the four may miss the old bound on the mean.

**`refutations::two_outdated_voters_…` is rightly an expected failure.** Its fix forked honest worlds and was undone ([275](bug-275-a-word-forks-a-working-cell.md)), which two new stories of `newcomers::` guard.
Its scene, limits and condition are the same, a scene that is not set fails with other words, and it would turn red once mended. The README's row tells of another scene, though: here the false copy goes to the two who have *kept* their folders.

**All six prescriptions of the eighth reading were carried out,** and no case or limit was lost. The flood's two old cases expel at the same moment as before. `a_home_that_is_ahead_…` wants a search in three of its four new cases, and says so.
The swarm's `leap` hides no violation, and has a test with a control. So has the pair with a disk that is not known to be a copy.

**The rest only adds.** Seven helpers became visible to other stories, one was taken out of a story unchanged, and the page has one more test.

**The five new expected failures of 260 and 273 are sound.** Each has a fixed seed, checks its scene first, and expects the words of its last assertion.

**The README's known issues match the tests.** Every test that they name exists and is an expected failure, and every expected failure has a row, but for that of 273, which was still to come.
The row of 260 counts four tests and describes three: it does not say that a liar's false era leads there too.

**Not weaker, but loose.**

- The four expected failures of 260 take any other satchel for the old copy's, even that of a new, empty avatar. That of 241 takes a false cell that runs for one that is stopped.
- The two stories of 275 also pass if the old disk hosts nothing.

It read up to `ef1b06a`.

**What was done.** `quic_model` has both further bounds, and its two slowest repairs were traced (`transport-in-the-simulator.md`). Seed 1's mean is still outside the old 20%, and half of that is unexplained. The README's rows are corrected.

### The audit's last entries, and old disks in half of a group

- **The simulator's audit counts a best log that a majority holds** ([280](bug-280-finished-transfer-is-called-stuck.md)). It had counted only what a disk notes as committed, which nothing promises. An end of a transfer that only a minority holds is still reported.
- **`MajorityLost` covers known copies among three or more voters** ([277](bug-277-two-emptied-of-four.md)), if a fault left no majority of the voters as they were when it struck. Four near cases are still not excused.

Both expected failures are now scenarios in `tests/failed/`, unchanged.

### With the fixes of 274 and 281

- `partial_losses::doubles::nor_an_abandon` and `and_its_name` are no longer expected to fail.
- `homesteads::a_claim_that_an_older_copy_of_its_island_lacks_…` wanted an avatar to keep a forgotten claim on a wild island, which is bug 281. It now wants the claim to end there, and to be made again.
- The biggest avatar of `lodging::` has a full past too. Two helpers that fill a satchel unpack the avatar, so as to keep its past.

### The swarm's rule for the DHT (278, 279)

A world now also gets the model of the DHT for its recovery if no open peer could be called at any moment since a running newcomer came (`swarm/src/shut_out.rs`). [279](bug-279-four-voters-among-thirty.md) says why
no peer could do without. Recovery is still demanded. Seed 2000684 does not come under the rule, and passes by a fix in the peer. The two expected failures in `seeds.rs` became one plain test of both seeds, and the shrunk scenario moved to `tests/failed/`.

### A key that is offline is not known to stay (288)

`forecasts::a_key_that_has_moved_unseen_…` wanted a key that had moved unseen and then crashed among the `staying`. The asker cannot know which place it uses, so the story now wants it `uncertain`, and still not `gone`.

### The tenth and eleventh readings

Two more readers, who wrote none of it and ran nothing, read all changes from `ef1b06a` to `a1d2162`, and the rule for the DHT.

- **The wider `MajorityLost` was too loose.** A goodbye that had handed its vote on could excuse a roster that the peers made later. As prescribed, only those who are still voters now count, and
  `nor_for_a_goodbye_that_handed_its_vote_on` fails without that. **The older `ever_left` has the same gap,** and is unchanged.
- **`newcomers::nor_by_three_old_disks_…` had moved its check from 20 s to 30 s.** It checks at both.
- **`quic_model` let any one seed miss the old bound on the mean repair.** Now only seed 1 may. That is still weaker than at `e3f4e3e`, and has no expected failure.
- **Bug 274's test had been split,** and a passing assertion had become an expected failure. Both parts pass now.
- The audit of the disks, the rule for the DHT and bug 230's test rightly replace wrong ones. The first does not pin its threshold: it tries one log and nine.
- `lodging::` keeps its bound with a bigger avatar, since `MAX_HOMED` fell to 4,400.

A twelfth reader found that the helper of `forecasts::` no longer compared the whole answer. It does again, as prescribed.

### A majority that routers keep apart (293)

- **The judge** counts one more kind of cell as frozen at the end: no open peer has a process, a majority of two or more runs, and fewer than a majority of the running voters are behind
  anything but a symmetric router. A transfer to or from such a cell is no longer `stuck_transfer`, and its silence at a live audit is no longer `vanished`. Its simulated audit is judged as
  before, and it now misses a limit on `frozen`, which it used to pass. [293](bug-293-delivered-transfer-has-not-ended.md) says why no peer could do better.
- **The swarm** starts one open peer for the recovery if the judge finds such a cell. It waives nothing for it, and its limits, timing, workload and seeds are the same. With that peer running,
  the judge's new rule no longer applies, so a transfer that is still open fails the seed.
- `a_delivered_transfer_ends_at_its_source_in_a_world_with_thaws` was expected to fail. Renamed, it demands that the same seed passes with no excuse.

### Scenes that ran a known copy

Five tests in `restores::` set the original folder aside and let a plain copy of it play on, which only a leftover mark allowed (294). The copy now gets an anchor of its own (`hide_the_copy`), as after the rollback
of a whole disk. What they demand of the folder that is put back is the same, but that the advice must name `refound` where it named `vouch`.

### Rollback in place, and hearsay

97 tests went with `vouch --accept-loss` and `--not-a-copy`. Those of logs set aside, precautions, refutations and referrals were rewritten in `forgeries::`, `outsiders::` and `stale_hosts::`, and demand
that nothing is lost with no owner's help. Beyond those:

- `thawed_pages::` let a minority write a checkpoint alone, which takes a majority now. The chosen voters alone hear the verdict. What is demanded is the same.
- `outsiders::a_snapshot_of_more_chunks_…` sends its snapshot to an empty seat, since a replica fetches nothing for one without a certificate, and the control would have been false.
- `custodians::a_log_that_only_its_own_voter_holds_…` demanded a thaw that was *begun* with no promise. A claim may open it first. It now demands that the voter has promised, and that no promise counts.
- `journey` passes over a border whose coordinators changed while the traveller gathered.
- `reconfiguration::a_removed_member_does_not_go_on_following…` follows the new dismissal.
### Hearsay only contests a folder

[outdated-folders.md](outdated-folders.md) has the rule. Each of these still demands that the folder waits.

- `Outdated` became `Contested` where nobody in reach holds a certificate: `restores::a_player_who_has_never_hosted_…`, both `old_folders::the_originals_of_both_…`, which now also check that neither coordinates,
  and `restarts::a_later_entry_…`. `restores::a_friend_who_knows_better_…` still demands `Outdated` of a friend who has replicas.
- **Weaker, by that rule:** `restarts::an_owners_word_is_not_taken_…` and `a_word_that_was_refused_…` rested on a forgotten incarnation alone. Their old disk now also lacks changes that it signed.
  `a_word_from_before_the_hearsay_does_not_count_nor_does_a_restart_forget_that` keeps the old scene.
- **The group's crew** forged each checkpoint's certificate with every voter's key, also of one that lacked the entry. In `random::` seed 980 that outdated a second disk, which no real signature could.
  The majority with the longest logs now signs. Seeds, deeds and demands are the same.

**Advice and the page.** Each demands what it did, and more.

- `advice::printed_commands_work_…` now founds its world with the command that an empty folder's error prints.
- `advice.test.ts` also forbids "others answer" in a world in trouble, and `invitations.test.ts` also reads the advice beside an invite.
- The page's scripted peer lacked `successors` in its status, which a real peer always has, so the page threw in any test of over two seconds.
### Orders

- `formats::json_uses_names_…` wanted `"plonk"` not to parse. A patch may now add that id, so the test uses `"Plank"`, and `patches::nothing_that_the_catalog_lacks_…` demands that the rules refuse `plonk`.
- An untouched cell takes 69 bytes, not 68: one says that it has no patch.
- Two tests of the scenario format and one of the gate wanted `upgrade` and `order` refused. `patch-day` must now parse like the rest, `order` is refused a `who`, and the gate's test uses `lie`.
- **The swarm** draws a release into a third of the seeds from 1,000 on, with dice of its own, so their other faults are the same. Before the recovery the laggards update, except in odd seeds with nine updated players.
  There the laggards are not expected to play, and the groups must be whole without them.

### Shorter crossings

- `transfers::ended_in` needs an avatar that has not just acted, and its bot repeats an old action on every other landing, by chance. It now keeps the bot from that.
  It also holds the delivery for the judge's two seconds and not three: in the third, one peer came to coordinate both cells, and the transfer ended before the test looked.
- `ended_in` and `the_messages_of_a_finished_transfer_…` take the first seed in which no handover spoils the scene. The second makes all its demands of every seed that it tries.
- `small_worlds::nor_is_it_among_a_dozen` was expected to fail, and passes.
- `outsiders::an_honest_peer_that_a_liar_has_seated_…` lies every 1.02 s and not every second, or the lie could always come at the same useless moment.
- `interrupted_crossings::` and `transfers::back_from_the_destination` take the first seed in which the destination can lose its majority while the source keeps its own. The seed is chosen before any fault.
- `births::assert_prepared_seats_wait` lets the root settle on its coordinator before it sets its scene, which a handover had come to spoil. The faults and the demands are the same. Its demands are the same.
### The queue at the door

`Admission::Applying` has a new field. One assertion each in `invitations::` and `expulsions::` now also demands that it is `None`.

`invitations::the_worlds_secret_with_a_forged_…` passed by luck twice over.

- It counted any answer as showing a cell, even the rejection that the intruder's repeated application gets. `shows_a_cell` now leaves out that one answer.
- It counted a guest's contacts 30 s after two peers had left, but a peer that shares no group with a leaver finds out only when upkeep comes round, at one contact in 7 s.
  It now counts them exactly before they leave, and again once upkeep has had time for all.
### Coordinators follow their players

A player's own peer now takes over its cell if it is a voter there, so a story can no longer count on the two being apart.

- `disks::where_every_sync_takes_seconds_…` crashed the coordinator and then had its player speak. A companion who has no vote now sails in, and speaks if the player was the victim. Its limits are the same.
- `costs::nor_for_those_of_a_newcomer_…` demanded that a line be saved within a second, and a long writing refused by then. The line can now overtake the writing, which is paced. Both are still due within that second.
### Successors, in place of rollback

- **`released::a_player_who_has_not_been_back_…`** expected to fail, since Bo gets no avatar in the old world. It now demands the same contents and the same play in a successor, founded by either friend.
  [That he gets none in the old world stays so](successor-worlds.md#an-avatar-that-an-old-rollback-took). The runner of these tests moved to `sim::Loopback`, unchanged but that `status` is read directly.
- **`audit/trials/folders.py`** used the two deleted options. `lone_voter_on_a_copy` now demands that no word opens the copy, and that `refound` does, with its last writing. `original_after_a_move` and
  `two_histories_raise_an_alarm` set their scenes by a cloned disk, and demand what they did. `no_word_against_a_later_copy` gives the plain word.
- **`audit/owners.py`** no longer tries a `vouch` that gives no word, since there is none. It still demands the wait, and that the word ends it.
- **The swarm's check of successors** is new. As first written it let anybody found one, even from a wiped disk, and demanded that every follower get in. The founder must now have a lineage on disk, and a guest who has none, and
  is told that the invite was withdrawn, gets another and must then play (seeds 1007701082 and 1007701272).

### Bans

`gate_tests` lists five more kinds that get through. Pages and the list of moderators are signed. The three that compare bans also count from an expelled or banned peer, which must be able to learn that a ban was lifted.
### A named standby

- `small_worlds::longest_failover` timed from the crash, so most of what it compared was the wait for the next routine ping. It now times from the first ping of the victim. Its limits are the same.
- `transfers::the_messages_of_a_finished_transfer_…` replayed its packets to a peer that had since handed the destination over. It now also replays them to the present coordinator.
- `wider` had a checkpoint signed in the name of a voter whose log lacked it (seed 894), which no voter does, and which rightly outdates that disk. It now takes one only if a majority could have signed.
### Three trips

`breakdown::` knew beforehand that an action takes four trips. Its figures are now those of three, with the same tolerances.

### Congestion

- **`estimate::beside_somebody_elses_upload_…`** compared the backlog at two instants, 8 s apart. A session that is pausing for loss is left out of that figure, which so jumps by megabytes either way: it
  failed while copies trickled, and could have passed while none did. It now compares the highest backlog in the first and the last 2 s of those eight.
- **`seeds::many_newcomers_get_in_by_the_dht_in_good_time`** is no longer expected to fail. The simulator's model of the DHT got the two rules that the real search did.
`expulsions::one_who_came_while_the_signer_was_cut_off_…` demanded that friends who had just been restarted knew of the expulsion as soon as somebody else had an action saved, which can take a tenth of a second.
They got the minute from their restart that is promised, and have [since been held to a second](#what-a-second-reader-found-looser-than-at-aef3d4e).
### Scenes that rested on luck

- `repairs::cells_that_are_short_…` killed three peers who had 13 cells in common, and needed 10 of those to be three short at once. Certificates make a busy coordinator's removals take 3 s, by when some were repaired.
  It now kills three who have the most in common. Its limits are the same.
- `outsiders::an_honest_peer_that_a_liar_has_seated_…` tries up to six worlds for one whose host believes the lie. In the others it keeps its replica.

`births::newcomers_bound_for_an_unborn_cell_…` needs a newcomer whose home the crash has not frozen, and left that to chance. It now brings more than its three if none has one. Its faults and demands are the same.

### A deposed coordinator that must not know

`planted::accepting_a_deposed_coordinator_is_caught` lost its scene once failovers were quick: a follower's answer told the deposed one of the new epoch before it spoke. Group messages to it are now dropped until then. Its demands are the same.
### The audit

- **`friends_move_to_a_new_world`** had an old folder follow by an invite whose only address was that of a peer which had just left, with the DHT off. Nothing promises that. It now takes
  the invite from a member who is online, and demands the same.
- **Every reboot in `overlap.py`** now also loses the log's unsynced writes, each sync takes 5 ms longer, and the founder's disk may be the spoiled one. A heal reboots nobody
  after a disk was spoiled in a group under five, which no earlier scene did: the rest are then a bare majority.
- **`chaos`** wiped the founder and started it on a new address, with discovery off (seed 8201). It had no invite and knew nobody, and nobody knew where it was, so it never played again, and `status` said why.
  A wiped founder now comes back on its old address. Before the founder's disk could be spoiled, the case did not arise.
- **`nothing_is_sent_beyond_the_world`** took every address in a traced call for a destination. A peer now names its own source address, in a field beside which the kernel's unused `ipi_addr` is 0.0.0.0.
  The trial now reads the socket addresses, which is where every destination is.
- The swarm's waiver read disks by this release's rules, and so found no avatar on its way out of a frozen cell that had switched to the next. It reads them as the judge does.

### An upload beside a crowd

`crowds::a_crowd_soon_leaves_…` has 120 players, since 70 no longer need a relay, and is now two tests with the same limits. The coordinator's is an expected failure: [the rule that met it](failover.md#a-crowd) was dropped.
- `breakdown::after_a_coordinators_death_…` had no action left that fell into a failover. Its players act more often.

### Scenes that rested on one seed

Checked by somebody who made none of these changes.

| the change | verdict |
| --- | --- |
| `custodians::the_root_and_the_middle_cell_…` tries up to eight worlds for one whose outage leaves a thaw open. | **Sound.** A world is passed over only where the old test said "the scene is not set", and the outage must still end within 20 s in each. The faults and the 45 s after that are the same. |
| `clients::a_laggard_cannot_show_…` sailed to a cell that the deafened player coordinated. It picks another. | **Sound.** It is picked before any fault, and no assertion was changed. |
| `seeds::a_transfer_to_a_cell_whose_voters_cannot_meet_…` now loses the root's majority too, and excuses the root. | **Looser, and made up for.** The excuse is true, but it could hide the very transfer. Blind placement gave the old scene in one build and not in the next. So `transfers::a_transfer_between_cells_whose_voters_cannot_meet_…` sets it by construction: a delivery is under way as every open peer crashes, one comes back, and nothing is excused. The seed's test stays. |
| `public_links::strangers_start_in_small_company_…` allowed 30 strangers 15 islands, and they took 18. It demanded only that most have company. | **Looser, and restored.** The test was right: even the looser demand failed in three seeds of eight. [The peer was mended](public-links.md#company-for-the-first-strangers), and they take 6 to 8. |

### Failures that are listed and not mended

One is left of those listed here: `crowds::a_crowd_soon_leaves_a_coordinator_…` keeps its seeds and limits, and is expected to fail. It is younger than `aef3d4e`.

- The two pause tests of `small_worlds` [were a fault of measuring](failover.md#a-backlog-that-had-drained), and now pass.
- Swarm seed 2000684 is mended: one of a pair catches up from an old disk on its own signatures (be6653b).

### What a second reader found looser than at `aef3d4e`

A restored test that passes may do so by luck, so the first five were also run with six or eight seeds.

| test | how it was looser | now |
| --- | --- | --- |
| `forgeries::assert_nothing_is_lost` | It restarted the founder on a `Forked` alarm. | **Restored.** No restart was needed any more. |
| `invitations::the_worlds_secret_…` | Leavers were forgotten in 180 s, not 30. | **Restored, and the peer mended.** A leaver's last lookups put it back into the tables of those who had just heard its goodbye. About one peer in four still listed one after 30 s, and now one in 25 does. So the guest's count still has some luck in it, as at `aef3d4e`: a goodbye is not said to those with whom no session is in use. It held in seven seeds of eight. |
| `custodians::a_log_that_only_its_own_…` | It passed also if no thaw had begun. | **Restored,** and it still demands that the voter has promised. |
| `left_behind`, now `sleeping_logs::` | Orphans left the disk in 25 s, not 5. | **Restored, and the peer mended.** A log that had given way to a new seat waited for the tour of the replicas. It is now looked at every second. |
| `expulsions::one_who_came_while_…` | All knew within 60 s, not by the first save. | **Tightened.** The test is younger than `aef3d4e`, and its first form was wrong: the save takes 155 ms and needs none of the four who have just been restarted, who know after 300. Those now have one second, and all others must know at the save. |
| `forks::one_from_before_the_epoch_history_…` | It demands that the member is replaced, not that it catches up. | **Not restored.** The old test was an expected failure, which stopped at its false alarm and so held the group to nothing. To catch up would be to overwrite a log that [may be a second history](unavoidable.md#a-replica-from-before-the-annals), which the design forbids. The new test passes, and any alarm fails it. |
| `small_worlds::longest_failover` | It timed from the first ping, so a pause that delayed the ping went unseen. | **Restored.** It times from the crash too, with the same margin. |
| the swarm's `leap` | Its only test went with the eras. | **Restored.** A new test moves one disk at a time into a later era. |
| all seeded worlds | They start `settled`, under the same limits. | To restore it, set `placement = "blind"` in the older gate runs. |

`forgeries::a_fellow_that_a_stranger_has_misled_…` failed in four seeds of eight. The friend who was away still had a vote, so it and the founder rightly went on, with all that was saved, and changed the
configuration that the test compares. It now waits until that friend has lost its vote, as it had on the test's own seed. Its demands are the same.

### A further reading

By somebody who made none of these changes. The tests were read, and not run again.

| the change | was the old test wrong? | verdict |
| --- | --- | --- |
| The swarm counts a founder's prepared seat as a vote (cb593c6). | Yes, where the parent had named the founder before it went. | **Looser than needed, not tightened yet.** Any other late vote counts only within 1.5 s of the blow, and this one at any time. So a parent that names a founder who has long gone is excused, and so is a calm goodbye. It should count only if the parent's log names that seat within those 1.5 s. No test shows what is still convicted. |
| The swarm updates the laggards if a cell needs them (cb593c6). | Yes. A cell that has switched and then lost a voter may have no majority without them. | **Looser than needed, not tightened yet.** It goes by the end, not by the blows, and does not ask whether the cell has switched. So it would excuse a switch with too few able voters, or a freeze before any switch. One such cell updates every laggard in the world. |
| Four scenarios in the swarm's `failed/` (cb593c6). | They are new. | **Sound.** They only add demands. |
| The swarm's `leap` has a test again (d04fe33). | It had none. | **Sound.** The check is unchanged, and must name the one odd disk. |
| The pause tests time exactly, against a world as old (00d5f01). | Yes. They read the voters once a second, and the control was younger. | **Sound.** The margin is still 0.75 s, now on both clocks and at four moments. As before, a failover that is slow with and without pauses passes up to 10 s. |
| The namesakes' test waits until the founder lists each new name (913be51). | Yes. It needed the list to keep an old name. | **Sound.** Both framings must still be refused, by key. Before the list has caught up the name is ambiguous or doubted, and is refused too. |
| `expulsions::one_who_came_while_…` gives one second to those who have just restarted (144eb06). | Its first form was. The save does not need them. | **Sound,** and stricter than the 60 s before it. |
| `forgeries::a_fellow_that_a_stranger_…` waits until the fellow has lost its vote (144eb06). | Yes. With that vote the two may rightly change the configuration. | **Sound, with a gap.** No assertion was changed. A misled fellow that still votes is not tried. |
| Bug 293 has a story of its own (355e94d). | Its seed no longer set the scene. | **Sound.** It asserts the scene, excuses nothing, and allows the swarm's 70 s. |

Both excuses of cb593c6 have since been tightened. The laggards update only for a cell that has switched, and from which a blow has taken a voter. A calm goodbye has no founder's vote. A founder who is named long after it has gone is still excused.

### A reading after 3,000 fresh seeds

By somebody who made none of these changes. The tests were read, and not run again.

| the change | was the old test wrong? | verdict |
| --- | --- | --- |
| `floods::` waits 45 s before the flood, not 15 (7f1b742). | Probably. Players have a say in who coordinates, so a handover may be due. No run without the flood is on record to show that this one was. | **As strict in what it asserts.** A flood that moves the cell still fails it. A flood during a handover is not tried, and players gain weight for 60 s, so 45 may not be enough. |
| `breakdown::a_crowd_waits_…` warms up for 30 s, not 10 (7f1b742). | Probably. Its figures are those of a settled tree. What failed is not on record. | **Same limits,** on a later stretch. |
| `packets::ticks_and_renewals_…` allows one reliable message of each kind (7f1b742). | Yes. A link that is not calm sends reliably. | **Looser than needed.** It does not ask whether the link was being probed. Up to one in five may now be reliable, for any reason. |
| `seeds::` replays the failed scenarios on all cores (7f1b742). | No, only slow. | **As strict.** It now names every failure. |
| A successor that has been played is judged by all folders (28f9b18). | Yes. The founder need not keep every cell. | **Sound.** It takes each cell's best log. The successor as founded is still judged by the founder's folder alone. |
| The laggards update only for a cell that has switched and lost a voter (3ce8315). | It excused too much. | **Stricter.** Any voter ever lost will do, even one long since replaced, and one such cell still updates every laggard. No test shows what is convicted. |
| A calm goodbye has no founder's vote (3ce8315, 48ca367). | The first form was. It called a goodbye calm just after a fault, where the swarm's rule wants 10 s. | **Sound.** Looser than 3ce8315, and stricter than before it. A founder who is named long after a crash is still excused. No test or kept seed came with either. |
| The audit's `rotting_logs` keeps out of the last 4 KB (a81c167). | Yes. A scrub reads only the header and the frames. The seal, the gap and the watermark hold no records, and the next commit overwrites them. | **Right, but wider than the gap,** which is 0 to 4,095 bytes. So no bit is flipped in up to 4 KB of the newest commits. It should find the seal and stop there. Just under half of the peers may also be silent about the damage, for one such case in 108. |

### Two tests on real processes

Nobody else has checked these yet. Neither limit was changed.

- `copies::a_copy_is_renewed_…` failed in 12 of 48 runs on a busy machine. It counts all copying while one line spreads. The first such line cost 58 to 230 KB, the second 15 to 47, and later ones about 18.
  We take the excess for the islands that are made ahead just then. It now measures the second.
- `client_api::an_owners_word_…` failed once, and in none of 24 more runs. A stop signal reaches a process's threads one after another, so the old run may have answered. That cause is reasoned. It now waits until the process has stopped.

### Tests that failed now and then

A second reader found each old test wrong, and each new one as strict once the marbles' retry had a limit of its own. No limit and no assertion was changed. [rare-failures.md](rare-failures.md) has the figures.

| the test | what was wrong with it | the change |
| --- | --- | --- |
| Marbles' `the_second_release_rolls_…` | It gave the order in the instant after it had killed a coordinator. A founder without one rightly refuses. | It asks again after that one refusal, and no other. |
| `invitations::limits_and_withdrawals_…` | It wanted the name of a maker whom it had killed before peers first swap names. | The maker invites the fifth peer, where the founder did, and dies once that knows its name. |
| `thaws::a_frozen_cell_resumes_…` | Cell 7 was sometimes born early, with the root's voters. Then its custodian froze with it. | It takes the first cell from 7 on that nobody hosts. |
| `frozen-mailbox.test.ts` | It stopped five voters over up to 3.5 s, so the group dropped the first and never froze. | It finds all five processes, and then stops them. |
| `live`'s `net::tests` | A test of two machines freed its block of ports while the second still listened there. | The first is dropped last. |

### Once deliveries were certified

Eleven tests failed when five lines of work met. A second reader checked each change, and the edits that it asked for to three of them were made but not read again.

| the test | what was wrong | the change |
| --- | --- | --- |
| `homes::…loses_a_fifth…` | The system. Pings alone took some 20 s to show the loss. | A busy peer also counts what QUIC loses. |
| `homes::…household_fills…` | The system. One low probe made a queue "ours" for good, while we sent 30 kbit/s. | That lapses after 4 s. A first guess, that the status only flickered, was wrong. |
| `homes::…nine_hosts…` | The system, twice. Followers deposed a coordinator in the middle of its successor's snapshot. And a player whose view began afresh waited a second for outcomes that lay before it. | Followers wait twice as long beside a recruit, and such a player repeats its actions at once. |
| `costs::a_writing_…` | The test. It chose its writer before a handover. | It chooses after. |
| `custodians::a_lesser_log_…` | The test. Its last visitor could have less of the log than the others. | They come in the order of their logs. |
| `custodians::…under_way` | The test. The followers could write before the coordinator. | Its packets are delayed. |
| `invitations::the_worlds_secret_…` | The test. A leaver stays in a table for up to 140 s. | The count may never rise, and is exact after 150 s. |
| `breakdown::a_crowd_waits_…` | Outdated. Relays have drafts. | Thinner lines, chosen by trial: at 2.5 Mbit/s half of the batches still had drafts. It has no faults, and may flip again. |
| `breakdown::after_a_coordinators_death_…` | The test. Too few actions met the failover to fill its band. | A shorter run. It takes off the measured distance, and counts retries as waiting, which is looser. |
| `crowds::…begins_to_upload` | The system. It had passed once, by 2 ms. | **Not mended.** It is an expected failure again, and demands another coordinator within 3 s. |
| Swarm scenario 31934 | The system. A coordinator logged the demotion of a crashed voter and died. The next was elected with that voter's help, committed the demotion, and was left with three of six. | **Not mended.** It is an expected failure. |
| Swarm scenario 880022-39, which failed after those mends | The system, untraced. A source had not forgotten a traveller who had arrived. A suspect is the certificate that is now kept for 30 s. | **Not mended.** It is an expected failure, and has had no second reader. |

The reader also found `swarm/src/hermits.rs` wider than its cause: one such peer turns the DHT on for all. It has [since been narrowed](more-fresh-seeds.md#the-judge), and both scenarios are mended.

## With mandates, signed actions and moderation

A second reader went through each of these.

| change | verdict, and what was done |
| --- | --- |
| The swarm judges a pair as three if only wiped disks knew of the change (`excuse_as_three`) | The old demand was wrong, since resuming could lose what was saved. The excuse took a reboot at any time, and now only one around the wipe. |
| `seeds::a_transfer_to_a_cell_whose_…` no longer demands that only the root is excused | Pinning the cells was wrong, but the test is **weaker and not replaced.** Two scripted tests that already existed make the same demand. |
| The breakdown's crowd has 1.8 Mbit/s for 2.3 | Stricter assertions on a moved workload. It is no fault test. |
| `floods` and `costs` log in with 1,024 for 2^20, which is now barred | As strict. Neither asserts that the login took. |
| Two stories of certificates speak in the true epoch | As strict. None now forges a snapshot in a later epoch with real votes. |
| Seventeen of the gate's runs are smaller or shorter, most by a half | **Weaker, and the old runs were not wrong.** They were cut before any had been run on this code, to bring the gate from half an hour to a quarter. The two that were failing keep their size. `d07ecc7a` has the old list. |
| `custodians::a_recruit_is_heard_though_it_comes_first_…` | The test. The root's coordinator had a seat in its cell. `world_apart` takes a cell whose voters and three nearest others include neither that peer nor the root's majority. Same seed, faults and limits. No second reader yet. |
| `custodians::a_recruit_is_heard_though_shed_voters_…` | The same cause and change. No second reader yet. |
| `custodians::a_stranger_does_not_pass_for_a_cell_that_has_gone_silent_…` | The test. It killed the peer that it then lied to. It uses `world_apart`. No second reader yet. |
| `custodians::a_log_that_only_its_own_…` | It was passing, and its earlier failure was not traced. The voter whose chunks it drops was the root's coordinator, which `world_apart` rules out. Same assertions. No second reader yet. |
| `custodians::…under_way` | The test. It raced the followers' disks. Now one removal ends before the next begins, and the coordinator's packets that tell of the second are dropped, as are those that would recruit or hand over. Stricter: the four must not have logged it. Cutting off only those four failed, since followers pass entries on, and with all cut off nothing was proposed. The scene is set in seven of eight other seeds. In 103 it is not: the coordinator begins a handover there. No second reader yet. |
| `custodians::founders_that_vanish_…` | The test. In another cell its five founders were five of the root's nine voters, so it destroyed the custodian that six had promised to: [bug 21](bug-21-waiting-for-a-custodian.md). With two of them back the cell resumed in time; one is too few, since it has rebooted. It now passes over a founder that the root's majority needs, demands that the root runs, and is told of both cells. Still five founders and 90 s. No second reader yet. |

Another reader found the rows for `custodians`, and the change of visitors in `wards`, as strict or stricter, but for two. `a_log_that_only_its_own_…` is **weaker:** it no longer covers a sole holder who coordinates the root.
`founders_that_vanish_…` is narrower, with reason. The excuse around a wipe still takes any reboot after it.

## With the fixes of 297 to 462

A second reader, a model, read these changes and ran nothing.

| change | verdict, and what is owed |
| --- | --- |
| `launcher.test.ts`, both `restores.rs`, `--anyway` in the backups' setup, `orders.py`, the lab's liar, `keeps_chat`, the loopback's decoder | As strict, or stricter. |
| `a_cell_that_outgrows_most_of_its_hosts_…` demands the refusal of nine in ten of everybody's last 135 writings, and no longer of one writer's 80. Ten of those 80 were saved. | **A looser count.** The reader asked for the old limit, or for a check that what is saved has room. The test now checks each limited host's chunks and records against its limit after every writing. Nobody has read that addition. |
| `a_lost_cell_excuses_…` expects a player whose home is lost to play, by [346](bug-346-frozen-home-locks-a-player-out.md). | Stricter on the product. It needs a case in which no host of the home survives, and the swarm's waiver should excuse only that. |
| `manual.rs` lets a known issue's test be "none yet". | **Weaker.** Over 25 rows say so. |
| Nine tests of the store's log damage unpadded logs. | **Weaker,** since commits are now padded. They need padded variants. |
| K50's expected failure tries once after 15 s. | Stricter about the cause, but it has no deadline once mended, and its message names 46. |
| The breakdown counts a draft's wait for an earlier entry as held. | Other gaps at that step can now count as held too. |

## The changed tests, read again

A second reader (a model) judged the changes to existing tests, checks and excuses from `7edaaed0` to `1eaf2d64`. It ran nothing. Another model made the edits that it proposed, and ran them. None showed a new bug.

### Looser, and rightly so

| change | what was done, and what is owed |
| --- | --- |
| `may_be_alone` excuses a disk that is only known to be a copy. With the demotion in both logs, the lost disk may have gone on alone, so the peer must wait. The excuse still needs a fault that took that disk. | Seed 1070005954 is a test in `seeds.rs`. **Owed:** its scenario as a file in `tests/failed`, which would outlast a change to the draw. |
| `lineages/histories.rs` and `bans::only_the_founder_…` drop an outgoing signer's pages by hand. The old demand was the cause of K12. | The histories also demand that nothing undone is heeded before that. |

### Looser than was needed

| change | what was done, and what is owed |
| --- | --- |
| 1. `welcome` left out any peer that called itself expelled or banned. | Each such peer must be explained by an expulsion or a lasting ban. A ban that was lifted still explains one, and any expulsion explains a closed invite. |
| 2. `majority::resumes` passed untried if some peer took each chosen voter for out. | That is confined to moderated worlds. |
| 3. A probationer's last action is a walk, so an approval that was lost everywhere passed. | A confirmed approval must hold. |
| 4. In `keeps_chat`, a mere request to erase exempted a player's lines for good, and others' lines could go too soon. | An erasure takes all of a player's lines or none, and counts only if it was sent. Other lines go only by overflow. |
| 5. `strangers::a_stranger_cannot_make_itself_the_source_…` took any lapse for a change of source. | It asks who the source is, through `source_of` in `hostile.rs`. |
| 6. Rules 18 had lost most of their tests. | Two tests of mail and one of stalls run under both rules. The expected failures of 377, 390 and 419 are back, under 18. **Owed:** the swarm never sets `base_rules`. The saved scenarios and the small worlds should run with it too. |
| 7. Five expected failures were replaced by another scene. | The scenes of 434, 359 and 376 are trials in `audit/trials/excesses.py`, which `cargo xtask test` does not run. 355's early restart and 345's shared link are in the stories. |

**Also owed:** 1, 2 and 4 judge unmoderated worlds too, but of the swarm only the 40 moderated seeds and 1070005954 were run. No tightened check has been seen to catch a planted bug.

The trial of 376 failed at first by its own mistake: it demanded exit code 3, which only Driftmoor's `act` promises. It now demands a failing code and the refusal `too_long`.

### As strict

- `are_led` counts peers that it counted before. The swarm's list of players is the same but for point 1.
- `rules::BASE` in `orders`, fuzz, `forwarding` and `flood` is the old value. `authors` expects the one more upgrade that there is. The pin for rules 17 is unchanged.
- K39's story, `two_old_disks`, and the moved tests of expulsions.
- The expected failures of 353, 354, 365, 374 and 375 became ordinary tests with the same limits. Those of 368, 380, 391, 398 and 418 became Rust tests of the same symptom, 398's without the command.
- The simulated processor costs nothing unless a story starves it. The stage only gains a key and an event.

### Stricter

- `walk.rs`: its fallback is narrower, and the limit on untraced time stands.
- An arrival must resume in 8 s and not 30. The old limit stays for rules 18.
- K12's story looks every second, and 344's demands agreement. 453's and four more stories of letters run under both rules.
- The store's tests damage both layouts. Only the new layout's padding is sampled.
- Under rules 19, the tests of 377, 390, 419, 429 and 438. Also the test that replaces `the_signer_knows_whenever_…`, and the page's test of moderation.

## Changed since, with no second reader yet

- `a port that another program has taken is changed where the error says` demanded the symptom of 389. Its port is now one that the player chose, and its assertions are the same.
- `two tabs that write while their peer is stalled…` waits for each tab's own letter.
- Two tests in `avatar.test.ts` and one in `successor.test.ts` follow the launcher's fixes.
- K7's new test missed the bound that its author had guessed, and was split into an exact test and an expected failure.
- `crowds::the_tree_outlives_its_coordinator_…` forbade ordinary rebalancing for five seconds. All six relays were inherited, but the stream fell from 90 to 75 kbit/s, and `Tree::rebalance` emptied and retired the idlest 2.4 s after the crash.
  The old assertion is now made at 2 s, after the successor's first review. At 5 s it admits one case more: the idlest relay may be gone, if fewer players are relayed and there is no new relay.

## Two stories whose checks depended on luck

- `packets::ticks_and_renewals_…` allowed one reliable message of each kind, for any reason, and two happened to go during pings. It now allows none but those within 130 ms of their sender's ping.
- Five stories in `thaws` damaged a chunk at the voters only. A recruit that was never admitted had copied it, so their scene was not set. They now damage every copy.

A second reader (a model) then judged these, and those of the browser above. It ran nothing.

| test | verdict | owed |
| --- | --- | --- |
| `packets::ticks_and_renewals_…` | Stricter outside pings, and without a cap during them | End the excuse at the pong. |
| The stories in `thaws`, two tabs, a moved folder | Stricter | |
| A taken port | As strict | A test of the page's port giving way. |
| `crowds::the_tree_outlives_…` | **Slightly looser** | Excuse only a relay that `rebalance` has retired. |
| `avatar.test.ts`, a move beside a friend | **Slightly looser** | Assert that the peer has stopped. |
| `avatar.test.ts`, joining again | **Looser, and the old one was not wrong.** An untouched form now erases an upload limit. | Send only the limits that were touched, and restore the test. |

## From `b8c097a1` to `59ac7aa9`

A second reader (a model), which wrote none of these changes, judged them from the diff. It ran nothing.

### Looser

| test | was the old one wrong? | verdict | owed |
| --- | --- | --- | --- |
| `followers::a_follower_brings_only_the_expulsions_…` (now `one_who_was_away_…`) and `one_who_follows_by_an_invite_…` became expected failures. | No, and their scenes stand. | **A regression, openly recorded.** [469](bug-469-old-worlds-expulsion.md) was reopened to mend 468, 506 and 507. The two new passing tests cover only a signer who was online. | Mend 469. |
| `followers::a_moderator_who_has_ruled_again_…` demanded just the earlier ban, and now any list that has it. `succession::tests::earlier_rulings_on_a_page_…` is deleted. | The first, no. The second only where it demanded that an earlier ban be dropped. | **Looser.** An absent signer's later ban is now brought, and no test shows it. `standings::` checks a giver's ban, and signing anew. | An expected failure with the old equality. |
| `letters::an_export_tells_of_letters_…` is replaced by `a_waiting_letter_moves_…`. | In part: letters no longer stay behind. | Stricter on the harm. But the note is still printed, says to copy the whole line, and **is not checked.** | Assert it in the new test. |
| `Sim::voters` and the swarm pass over a made-up key, where they panicked. | A panic was the wrong report, but it did fail the seed. | **Looser.** The swarm looks for such a voter only at the end, so one that voted for a while passes, in a group of any size. | Fail on it at any time, unless the cell is excused. |
| The checker charges a `forked` alarm to a cell that the same peer coordinates, if that cell is excused for a lie. | For an alarm that a forged arrival caused, yes. | **Wider than its reason.** Nothing ties the two cells together, so a true fork of any other cell is excused at that peer. Only in runs with a liar. | Demand a forged arrival in the alarmed cell's name. |
| It charges a vanished traveller to its source, if that is excused for a lie. | For a forged receipt, yes. | **Wider than its reason.** Any lie will do but the six that only delay, so a loss by the honest destination is hidden too. | Demand that lie. |
| The page's `a line is both saved and given back` became `a line that waits for minutes…`. | It demanded the symptom. | **A slightly narrower scene.** The scripted peer no longer answers each retry with `unknown`. | Put that line back. |

### As strict, or stricter

| test | verdict |
| --- | --- |
| `waiting::a_player_whose_friends_vanish_…` expects two of two, and not one. | Justified, and as exact. One would do in this scene, but the peer cannot tell it from [370](bug-370-the-wrong-friend.md), where one does not. |
| `stalls::…_though_one_of_them_has_rebooted` has five peers. | Sound. Its old scene is now an ordinary test, with the same check. |
| `views::a_client_that_resumes_…` has four peers. | Sound. The lie that set its scene no longer works among more. The assertions are the same. |
| The swarm's successor counts `traced_cells` as outdated. | As strict: the two sets together are the old one. But it does not check the new claims, that a traced cell keeps its other items and a set-back cell its writings. |
| `backup::tests`: checkpoints list their elections. | The fixture was wrong. Seeds and assertions stand. `a_whole_copy_and_slightly_newer_…` now admits traced cells, since `emptied_cells` means less. |
| Expected failures that became ordinary: 474, K78 with two cells, K50, both of K49, 370, 380, and `a_bystander_brings_a_ban_…`. | Each keeps its scene and check, and most gain cases. K78, K49, 380 and 468 have new expected failures for what is left. |
| The three in `audit/known` (373, 378, 401), and their stage. | Stricter in Rust. 373 allows one second and not 30, but its sleep is now simulated. 378's limit is 16 MB and not 40. |
| `known-friends`, and the other five cases of `known-page`. | Each demands the right behaviour in its scene. That of empty brackets now withdraws a recipe, as the bug did, where it added a kind with no source. |
| `packets::ticks_and_renewals_…`, `crowds::the_tree_outlives_…`, and the two in `avatar.test.ts`. | Stricter. They pay what the table above says is owed. |
| `breakdown::after_a_coordinators_death_…`, `quic_model`, `a_longer_copy_of_an_earlier_epoch_…`, `a_player_whose_destination_fails_after_…`, `settings.test.ts`, the trial `three_friends_update_…`, the thaw model. | Stricter: they only gain checks. |
| `custodians::a_log_that_only_…`, `forgeries::a_fellow_that_…`, `floods::`, K52's test, and shared steps in `stalls`, `letters`, `limits` and `losses`. | The same scenes and checks, in shared functions. |
| The checker's excuses for reboots and liars, and its two tests of a bare majority. The swarm's waivers. The audit's excuse for a reboot, and its damage to logs. | Stricter, but for the rows above. The tests of `trial.rs` have only moved. |
| `gate/runs.toml` | The sizes from before `39b531f3` are back. |
| The new tests of 351 and 424 wait for a contact on disk. | It sets their scene. The gap that it avoids, a very early backup that names no friend, has no test. |

## A seed that became an expected failure

No second reader yet. `seeds::worlds_under_earlier_rules_…` leaves out seed 70000000005, which is now the expected failure of [535](bug-535-item-missing-after-crashes.md). It demands the other 35 as before.

## Rivals, and cells with no voter online

No second reader yet. `rivals::rivals_who_join_by_each_others_invites_…` now demands that the first founder's `join` is refused, and that both then save in one world. Its old check stays, in the expected failure without the news.
`a_founder_who_would_follow_herself_…` has the same checks, and moves her folder through the library. The expected failures of K16 and 380 now pass, and the first also demands that no sound cell is listed.

## Expected failures of liars that now pass

No second reader yet. Those of 531 and K73 lost `should_panic`, and keep their scenes and checks. The lie `InventFrozen` now names the world's last cell as well as the root.
That seed is demanded again, and its expected failure is gone: the judge had erred. It now allows one item for an unseen `Build` of a building that the swarm's orders add, which is its cost. No second reader yet.

The latest of these changes [have since had a second reader](changed-tests-read-last.md).

## Peers that are too old, and the cut of the wire

| the change | why it was made |
| --- | --- |
| `orders::three_friends_update_on_different_evenings` expects the old rules and three voters after one of three has updated, and the new rules once all have. | It demanded the switch that left one voter, which is bug 560. |
| `readiness::tests::a_friend_who_stays_offline_holds_up_no_release` is replaced. | Two of five who were offline did not count at all. They now count as last seen. |
| The expected failure `losses::a_folder_whose_replica_an_earlier_release_has_dropped_…` is gone. | It deleted a folder's records by hand, as a program would that no longer talks to this one. `too_old::a_friend_who_is_too_old_keeps_every_log_…` holds this one to keeping them. |
| `order_races::the_founder_alone_patches_and_releases_through_a_root_that_does_not_know_the_request` now expects that nothing is ordered. | It held the way round a root of protocol 22, which is gone. |
| The stand-in for the next release adds no field to its requests. | A release that changes a message now raises the protocol, and does not roll. |
## With rules 20 as the base

No cell is played under rules 18 any more. No second reader yet.

- The expected failures of 304 and 357 keep their scenes and checks, and pass. Those of 305, 324, 377, 392, 429 and 454 now take up the base before the step that failed, as the platform has a cell do.
- Gone, since `world.base_rules` now gives the same world as their twins: `doubted_entries::under_earlier_rules_it_has_to_yield_first` and `forged_thaws::nor_under_rules_18`.
- Gone with the signer's check: `rules_18_take_no_patch_that_slows_a_building`. The story of that refusal now demands that the patch is taken.
- Gone: the page's two expected failures under rules 18. `stalls.test.ts` has both scenes under later rules.
- `orders::the_labs_patch_reaches_its_players_…` waits 5 s before it looks, since its two published patches now pass the root in turn.
- `lodging::nor_do_satchels_full_of_what_a_patch_has_added` lodged ordinary avatars under rules 17. It now lodges the outsize ones that it names.
## A follower brings no ruling

No second reader yet. [The design has changed](rulings-of-one-world.md), so tests that demanded that a follower brings a ban, an expulsion or a takeover now demand that it is listed, does not hold, and holds once it is renewed.
Those are all of `followers::`, `inheritance::a_takeover_that_no_cell_has_taken_up_…`, and `losses::a_bystander_brings_a_takeover`, which is renamed. The unit tests of what a follower brings, in `succession/tests`, went with that code. `a_follower_brings_no_ban_and_no_expulsion` replaces them.

## A successor is one cut

No second reader yet. [The design](successor-is-one-cut.md) has changed, so these did:

| test | change |
| --- | --- |
| `misfits::visits_over_days_with_known_cargo_…`, `what_she_put_down_in_no_copy_…`, `tests::without_a_vector_clock_an_arrival_whose_cargo_is_known_…` | Deleted: they demanded tracing. The first one's scenes are in `visits_that_rest_on_a_departure_in_no_copy_…`, which demands the exact cut and report. |
| `misfits::so_it_does_what_was_gathered_days_ago_…`, an expected failure | Deleted. A cut gives up play that rests on a departure in no copy, and counts it. |
| `tests::a_cell_is_set_back_by_five_minutes_…` | Deleted with the limit. |
| `tests::no_cell_is_emptied_for_want_of_a_vector_clock` | Passes, with the earlier copy at hand. Its scene without that copy is the expected failure `nor_is_one_if_the_copies_have_no_cut`. |
| `backups::an_old_copy_of_one_cell_beside_…` | Its old checks run under `--newest`. It also demands the cut, and the refusal without `--partial`. |
| `losses::a_follower_brings_what_only_he_holds`, an expected failure | Now demands that he is told, and that his folder still has the line. |
| The swarm's comparison of a successor | Stricter: a cell whose copy is behind is no longer excused. |
## A majority's word

No second reader yet.

- `packets::events_that_have_gone_ahead_in_a_draft_get_no_second_copy` summed all datagrams of 100 actions, under a limit of 510. [Three bursts](a-majoritys-word.md#what-failed) made that 612. It now counts each action by itself, and demands that eleven have only the draft and the batch beside their receipts. Sixteen do, and a second copy leaves none.
- The planted bugs `AckBeforeMajority`, `ShowBeforeMajority` and `AcceptDeposedCoordinator` now also turn the words off, which hid them from the judge. Their tests are unchanged.
- `liars::a_rebooted_member_takes_no_entries_…` checked only for a commit. That part passes under a truer name, and `nor_does_it_log_them` is the expected failure. `nor_is_one_of_three` takes the place of K55's at four.
## Rulings that no cell holds, and signers of protocol 22

No second reader yet. A ban by a moderator who is cut off is now [not confirmed](rulings-in-the-root.md). So the stories of `dismissals::` that make one demand that error, and keep their other checks. The expected failure of K12 is replaced by six stories.
The expected failures of 487 and 488 went with the peers of protocol 22 that they imitated.

## Rivals without the news

No second reader yet. `rivals::rivals_who_swap_invites_without_the_news_can_still_play` was an expected failure, and asked that either of the two saves. It now demands that the first founder's `join` is refused, and that both save in her world.
## Cuts

`cuts::a_coordinator_cannot_put_an_image_of_its_own_into_a_backup` first demanded that no image at all be believed. In one world the liar handed its cell over after twelve refused lies, and its successor gave a true image.
It now tells the two apart by the image's index, and demands that the lie was told. No second reader yet.
`a_round_of_copying_ends_in_time_though_fetches_are_slow` lost its half about backups, which no longer go in rounds.
The card's test "beside Follow, a card waits for nobody" demanded what [568](bug-568-rehearsal.md) calls a bug, and now demands the opposite.

## Founding from a backup beside a running world

No second reader yet. That now [takes consent](bug-568-rehearsal.md), so the process tests of `collections::`, `inheritance::`, `losses::` and `successors::` that found from a backup give `--even-if-running`. Their checks are the same.

## After the merges for protocol 24

- `history::a_retry_across_a_border_is_applied_once_however_late` now also expects the judge's new finding, that the repeat came after a later action.
- The planted `ForgetActionsAtBorder` also forgets the last decided action. Otherwise the order's guard refuses the repeat, and the judge reports a wrong outcome in place of a duplicate.
- The gate's test lists the voters' words among the kinds that are checked against the configuration.
- Two of `link`'s stories became expected failures, with their limits and seeds unchanged (603, 604). Nothing that they test was changed. The likely cause, not confirmed, is that a ping is one byte longer, for a goodbye's rank.
  Sending the rank only in a goodbye would show that, and would save the byte.
- A snapshot may now list twice as many chunks, for its cell's images. So the story of one with too many sends 34,000, where 20,000 were over the old bound.
## Tests in real time, after those changes met

No second reader yet.

- `copies::a_letter_reaches_every_friends_copies_…` looked for each letter's plain words in every folder. Letters are [now sealed](bug-563-sealed-letters.md), so it looks for their exact sealed words.
- The page's `so it does into a successor on the same machine…` now demands, and answers, the question that the launcher [asks on purpose](bug-568-rehearsal.md) if that world is on the machine. Its check is the same.
## Scenes that rested on who coordinates

No second reader yet. Seeds, limits and the checks of the outcome are the same.

| test | change |
| --- | --- |
| `custodians::recruits_that_come_one_by_one_…`, `a_recruit_that_came_alone_…`, `forged_thaws::nor_if_one_of_those_keys_…` | They need one peer to coordinate the root throughout, and it handed over to a better placed voter. They now begin once a coordinator has stayed for 30 s. Dropping the handover's messages was tried: the coordinator resigns all the same. |
| `short_cuts::a_traveller_asks_for_the_view_…`, and the three that share its scene | The destination changed hands in the two seconds after the traveller's visit, so the source named its former coordinator. Then the traveller needs `Assign`, which the story loses. It now visits again after such a handover. |
| `forged_thaws::a_true_thaw_…`, an expected failure | It waited until the custodian had seen every founder wake. Two honest voters are among the founders, raise `forked` at the made-up log, and never do. It now waits until the successor runs, and fails on the same check. |
| `slow_clocks::so_does_one_whose_clock_has_long_run_…`, an expected failure | None of its four phases was late any more. It tries those and twelve more, and one is. |
| `repairs::a_busy_cell_on_the_thinnest_uplinks_replaces_four_voters`, `a_cell_whose_play_fills_the_lines_…` | **A regression, and neither test was wrong.** Their scenes and checks stand. Both are expected failures of [631](bug-631-words-on-thin-lines.md). |
- Marbles' `the_second_release_rolls_through_a_world_of_the_first` demanded that yards switch when two of three voters have updated, which [is now held back](bug-560-too-old-is-absent.md).
  It demands that refusal, and then has a fourth friend join with the second release. Its other checks and its time limit are the same.
- The audit's "it holds no key" took 24 zero bytes of the key file's padding for a piece of the key, and a backup now has such a run. No other piece was in it. It passes over that one piece.
- The audit's scene `backup` gives `--partial` if `backup` did not exit with 0, since a partial file is now refused without it. That scene was not run again.

## A look is no wish to move that are now expected to fail

No second reader yet. Their seeds, limits and checks are the same. [Both are open](bug-621-an-upload-passes-for-a-sag.md).

- `crowds::a_crowd_soon_leaves_a_coordinator_whose_household_begins_to_upload` (621).
- `rushes::a_rush_on_hosts_whose_lines_have_sagged_unseen_…` (622).
- The audit's search for the key in a backup passes over windows of nothing but zeros, which are the key file's padding. A tester found that those were its only match.
- K15's expected failure became a test of the definition that one id with one action and no nonce is one request. It now demands the `saved` that it used to call wrong.

## Two scenes that a handover upset, and a starved crowd

No second reader yet. Their seeds, limits and assertions are the same. Neither of the first two was run against a planted fault.

- `transfers::a_destination_that_has_just_committed_…`: the talker's half second of walks ended just as the destination handed over, and the crossing met a new coordinator who had committed nothing.
  The talker now walks in spells of three seconds, until one ends with the coordinator that it began with.
- `thaws::a_promise_that_arrives_after_its_release_…`: the root handed over between the recording and the playback, so the packets went to a former coordinator and no thaw began.
  All are still played, and those for the old coordinator now go to the present one too.
- `starved::a_crowd_does_not_bury_…` is expected to fail ([623](bug-623-a-starved-crowd-stays-behind.md)). It checks the promises before the shares.
- Seed 41000000003 of the swarm's worlds with hundreds of cells passed before the merges, and now ends with six voters of seven in a cell. It is an expected failure of its own (607), with the same limits. With eight minutes of settling it recovers, so it is slow and not stuck. The cause is not traced.

## Voters no longer dial ahead

| the change | why it was made | was the old test wrong? | verdict |
| --- | --- | --- | --- |
| `short_cuts::the_voters_of_a_cell_that_is_lived_in_call_…` is now `the_sources_voters_send_their_signatures_to_a_coordinator_that_they_have_not_called_ahead`. | It counted the calls that prepared for the signatures, and [those need no session now](sessionless.md). | It tested a mechanism that is gone. The new one loses the whole certificate on the same first journey, and demands the landing within 480 ms. | Not yet checked. |
| `crowds::a_relay_that_alters_batches_…` no longer alters the relay's messages to its own groups. | With other timing the relay coordinated an idle cell, and the story flipped a bit of its append. All eight followers raised `forked`. | Yes. That alarm is right, and has nothing to do with batches. All else is altered as before, and the limits are the same. | Not yet checked. |
| The tiny worlds of the lab's `gate` tests settle for 30 s, in place of 10. | With round trips of 600 ms, a cell's first elections split, and it had a coordinator only after 11 s. A crossing that had waited for that was offered at 14.8 s, had landed by 17.4, and its answer was on the way at the audit at 18. The judge called it stuck. | Yes. These tests are of the gate's exit codes, and need a slow world without a violation. Their assertions are the same, and a transfer that is stuck still fails them. The split votes are not mended, and were not compared with an earlier build. | Not yet checked. |

## Copies that a second host confirms

| test | change |
| --- | --- |
| `tests::no_cell_is_emptied_for_want_of_a_vector_clock` | 100 seeds again, and each must set the scene. The original scene, without the earlier copy, is judged again at every seed in `nor_without_the_earlier_copy_while_the_log_has_the_arrival`, which allows no emptied cell where the old test allowed some. Where a checkpoint hides the arrival it is still K7. |
| `false_reports::takes_a_copy` | It also asks for the hosts' digests, as a round of copying now does. |
| `cuts::assert_whole` | Stricter: it judges the successor that is made a cell at a time too. The backups in those stories ask as many questions at once as the command does, not 16. |
## One controller

No second reader yet.

- `crowds::muffle`, which two stories of bad relays use, caught only packets of the reliable lane. A crowd's batches now go unacknowledged, so it also catches every message of a feed. The stories' limits are the same.
- The stories of 530, 621, 622, 623 and K34 lost their `should_panic`, and nothing else.
## Words on views, and old disks

No second reader yet.

- `packets::events_that_have_gone_ahead_…` again sums 100 actions. They come to 412, and the limit is 490 where it was 510. An action during which any peer probes its uplink is done again, since those probes were the unexplained bursts.
- The three planted bugs no longer turn the words off. Each story runs with the bug and `NeedNoWords`, and must be caught as before. It also runs with the bug alone, where no player may be misled. `without_the_words_players_are_shown_them` is aimed at the words alone.
- `rolled_back_disks::no_word_opens_…` demanded that `vouch` be taken while the friend is cut off, and `old_folders::a_lone_voter_that_has_lost_one_saved_action_…` once he has left. That was K5. Both now demand the refusal. The second then expels him, and goes on as before.
- The expected failure `forged_thaws::nor_if_one_of_those_keys_…` passed once the liar happened to hand the custodian over. It now demands no successor on any of four seeds.
- `settled_custodian` waits for a coordinator that stays 60 s, where it was 30. A review of the root's place at 45 s handed it over, and two stories of `custodians::` found their scenes not set.
## Upkeep by credit

| test | change | why |
| --- | --- | --- |
| `stalls::cells_that_only_await_their_turn_are_said_to` | 800 cells, in place of 200. Its assertion is the same. | With [bundles](upkeep.md), no cell of 200 still waited when it looked. |
| `many_cells::after_all_have_rebooted_…`, `so_it_does_…` and `the_death_of_…` | Shorter limits, and a cell that is asked for must commit in 3 s. | Stricter only. |
| The expected failure of 607, seed 41000000003 | Back among the seeds of `worlds_of_hundreds_of_cells_recover_on_thin_lines`. | It passes with the same limits. |
| The two expected failures of 483 and 484 in `many_cells` | Now ordinary tests. | They pass unchanged. |
| The swarm's `every_voter_catches_up_after_…` and `worlds_with_a_far_voter_…` | The first is an ordinary test, and the second allows no failure. | Stricter only: [533](bug-533-voter-behind-after-a-burst.md) is mended. |
| `cuts::assert_whole` | Stricter: it judges the successor that is made a cell at a time too. The backups in those stories ask as many questions at once as the command does, not 16. |

## Copying beside a bandwidth probe

No second reader yet.

- `uplink::copying_takes_over_half_the_uplink_and_leaves_the_router_nearly_empty` allowed 13 of 1,350 datagrams to wait 10 ms at 2 Mbit/s, and 14 did. All 14 were of one bandwidth probe, which fills the router on purpose, and whose length follows the noise.
  The story now leaves a probe's own datagrams out of that figure, and demands that there is at most one probe. Its seeds and limits are the same. A single long probe would have failed it before, and now would not.

## A look is no wish to move

No second reader yet.

| test | what changed |
| --- | --- |
| `crowds::the_tree_outlives_its_coordinator_and_nobody_needs_a_new_view` | It took any session request for a wish to move. But a bot's `look` is one too: a player looked, stayed under its relay, and was counted as a stray when the coordinator moved it a second later. A request is now forgotten once an order has named the player's old parent, and the move still needs an order of its own. `Starved` counts as before. Its seed and limits are the same. |
## Three liars' scenes, and an unconfirmed expulsion

No second reader yet.

- Three expected failures of `unguarded` (K57, K60, K61) took the coordinator of the tenth second, which the new score replaces in the thirteenth. They now take that of the thirtieth. What they demand is the same.
- `invitations::nobody_is_called_expelled_while_the_cell_of_its_other_invite_is_silent` expected exit code 0, which was the bug. It now demands 1, and the words that say why.
- `false_answers::a_player_who_is_sent_after_its_avatar_to_the_wrong_cell…` tried seven cells, of which one was the player's own. There the liar's huge epoch diverts the route, which is K62, and whether it does so flipped with each change of timing.
  That case has moved to K62's expected failure. **So the story is looser by one case of seven.**
- `repairs::a_cell_whose_play_fills_the_lines…` is an expected failure for 631. It had come to expect only that its scene was not set. It now fails at the first wait that is over its limit, and names 631 or 462. Its limits are the same.
- The two stories of `laggards` about a laptop churned whoever was listed first, and seven of the nine old voters now outlasted that. The old log was then rightly erased, not put to sleep, so the scene was not set. They churn each voter in turn.
- K76's expected failure first demanded a calm crowd within 300 ms, and that now takes 361. This is a regression, untraced, with its own expected failure as 734. K76 is measured against the calm figure.
- `repairs::so_does_one_whose_players_leave_nothing_of_any_line` passed at `64cb6d65`, and has become an expected failure of 462 with the same seed and limits. The mend of 732 came in between, and is the likely cause.
- `a_log_needs_no_scrub_until_somebody_has_written_it` is new, and failed under Wine. There it now leaves out its third change, the removal of the open file. The other two pass.
- The swarm's test of liars now excuses one false alarm of two histories, in seed 1700000023 alone, as 737. **That is looser by that seed.**

## Items are counted exactly

No second reader yet. Neither change followed a failure: see [counting items](counting-items.md).

| test | change |
| --- | --- |
| The audit's `items_are_conserved` and `items_exist_once` | They are one check, which demands an exact count where both allowed a range. |
| The audit's players | They also retry an action in doubt once ten later ones have been sent, and the next is decided. |
- `no_item_is_beside_what_it_became_after_an_earlier_releases_rollback` now passes. K8's expected failure is the same story with a checkpoint after the craft.

## A true alarm, and two clocks

No second reader yet.

- The swarm's test of liars no longer excuses seed 1700000023. In any run with a liar it now accepts an alarm of two histories [that the disks bear out](bug-737-a-true-alarm.md).
- `twins::nor_does_one_that_stood_in_…` and two stories of `slow_clocks` were expected failures, and now demand more. The story of late events took its scene for set if they were two seconds late, and the mark may now come sooner.
  It demands that they be half as late as it has made them. Its limit of five seconds is the same.
- The expected failure of 532 took the coordinator of the 25th second, which now hands over in the 28th, before it has told the lie that matters. It takes that of the 60th, and checks that the lie was told.
- The stories of `two_machines` say that the friend has all the votes, and nothing made it so. In `the_old_machines_goodbye_…` the cell had come to have two voters, and the new machine coordinated it. The old one then took the link, and a player
  left play after 7.35 s, before any goodbye. That is the stall of 433, which stays listed. The friend is now always on, and that story checks that it votes alone. So it no longer meets that stall, and the old scene is now the expected failure of 433.
- `crowds::the_tree_outlives_its_coordinator_…` looked for all the former relays two seconds after the crash. That is after the successor's first review, which retired the idlest, as the story's last lines allow.
  It now looks 0.9 s after the election. Its other checks and times are the same.
- `sessionless::a_peer_whose_exchanges_all_fail_…` expected exchanges to resume within 31 s, and now within 3 s, since [the first pause is shorter](signposts.md#behind-routers).

## With [unhurried work](unhurried-work.md)

- `packets::ticks_and_renewals_ask_for_no_acknowledgment_and_events_do` demanded that a batch with events goes reliably, which is the mechanism that was removed. A new story loses that batch with the draft, or with the receipts, and demands the action within 540 ms.
- `uplink::a_message_whose_news_also_goes_another_way_is_sent_twice_only_on_a_lossy_line` compared all datagrams of two runs, pings included, and those now depend on when the peer is awake. It counts the message's own datagrams, with the same margin, and demands exactly one for each message on the clean line.

## Who coordinates

`crowds::so_it_does_if_that_coordinator_has_only_just_taken_over` (621) was an expected failure, and is now an ordinary test with the same seed and limit.
`missed_lines::so_does_a_crowd_on_shared_lines_while_nobody_uploads` (734) stays one. Its seed passed on some builds and not on others, so it now asks the same of three more.
- `false_answers::so_it_does_if_that_is_its_home_…` is the expected failure of K62, and had stopped failing: its one liar's word now came 0.2 s after the true successor's call. It tries five voters in turn, and fails again.

## The changes since `f4146539`, read by another

A second reader (a model, which wrote none of these) read their diffs. It ran nothing. Its own changes, to the tests of doors, are not judged here.

| change | verdict |
| --- | --- |
| The swarm accepts an alarm of two histories that the disks bear out (737). | **Right for that seed, and looser than its reason.** The reason is a liar who coordinates at most three voters. The test asks only that the run had a liar, and that some cell at that peer has taken a number above the last that the peer's own replica of the source has sent. A forgery that nine voters took would pass too, and so would a false alarm at a peer whose replica of the source is merely behind. It should check the group's size, and the number against the source's furthest replica. |
| `gate_tests` lets `Route WhichWay` and `Poll Sittings` through from anybody. | **Looser by two kinds, and it had no row.** The first names a coordinator, as `Route Where` does. The second is signed, and `on_sittings` checks the signature on each path before it keeps or believes one. Both are rightly there. |
| `crowds::the_tree_outlives_its_coordinator_…` | **A little looser:** a relay that is wrongly dropped between 0.9 s after the election and 2 s after the crash now goes unseen. It also changes a test's timing after a failure, for a reason that holds. Its other checks are the same. |
| 734's expected failure has four seeds. | Stricter once it is mended. Until then any one seed satisfies it, so the others can worsen unseen. |
| `packets`: a batch with events no longer goes reliably. | The mechanism is gone, and the new story demands the outcome. No story loses the batch, the draft and the receipts together. |
| The expected failure of 532 | A better scene: it checks that the lie was told. |
| `uplink`, `slow_clocks`, `sessionless`, `twins`, and the audit's count of items | As strict, or stricter. Where actions in doubt leave the total open, the audit says that it has not checked. |
| The stories of 346, 550, 621, K31 and K79 | Stricter: they lost `should_panic`. |
| `two_machines`: the friend is always on. | **Looser, and it changes a fault test's workload after a failure.** The stories do say that the friend has all the votes. But the run that failed showed a real fault, a player who left play (433), and now no test has that scene. The change reaches every story in the file. The old scene should be kept as 433's expected failure. |
| K62's expected failure tries five liars. | Stricter. The passing story beside it has its old liar. |
| `signposts::tests::a_signpost_whose_coordinator_is_silent_…` flushes its links. | As strict. |
| New expected failures of 601, 602 and K8 | Each has its row, and none hides a test that passed. |

It then read the mends that followed.

| change | verdict |
| --- | --- |
| 737 now needs at most three voters, and the source's furthest replica. | As narrow as its reason. By its author's word no seed reaches it now. |
| The old scene of `two_machines` is an expected failure of 433, and K6's absent voter has one. | Both show what their rows say. |
| `repairs::so_does_one_whose_players_leave_nothing_…` tries 20, 22 and 24 actions a second. | Stricter once 462 is mended, and each run checks the promises. But it **raises a test's load so that it fails again,** and nothing now holds the case of 20, which had come to pass. |
| Two stories of `twins` are expected failures again, a third drops a check midway, and the model loses `NEVER_FROZEN`. | **Looser, and rightly so:** the mend that they held could lose saved actions. The freeze has a row, and a new story holds the loss. |
| `custodians::so_it_does_if_that_one_has_a_change_…` waits for a settled coordinator. | As strict, and it checks its scene. |
| K51's expected failure counts any successor that runs. | Stricter. |

The tests that moved from `tree.rs` to `tree/tests.rs` were not compared line by line.

The same reader read the diffs of the last 25 commits that changed tests before `f4146539`.

| change | verdict |
| --- | --- |
| `repairs::a_cell_whose_play_fills_the_lines_…` | **Looser.** It takes any panic that says "known issue", and two checks of its scene now say so. It can fail before a voter is lost, and then shows nothing of 462. |
| `repairs::so_does_one_whose_players_leave_nothing_…` became an expected failure. | **A regression that was listed, not mended.** It does check the promises first. |
| K76's expected failure allows the calm figure, if that is over 300 ms. | **Looser:** it would pass while its row's 300 ms is missed. Only 734's test then holds that line. |
| `false_answers::a_player_who_is_sent_after_…` | **Looser by one case of seven,** as its row says. |
| `uplink::copying_takes_over_half_…` | **Looser** for one long probe, and stricter for two. |
| The `gate` tests settle for 30 s. | As strict on the exit codes. It hides 724, which has no test. |
| `invitations::an_expulsion_that_no_cell_holds_yet_is_no_success` was deleted, with no row. | `nobody_is_called_expelled_…` demands the same exit code and "not confirmed", in another scene. |
| `crowds`: a look is no wish to move, and a relay's appends are not altered. | Both old tests were wrong, and the new ones hold the same promises. |
| The scenes of `laggards` and `unguarded`, the scrub under Wine, and the voters' words at the gate | As strict, but for the one case that Wine leaves out. |
| The swarm's seeds of 533 and 607, `archives`, and the stories of 735 and 761 | Stricter in the end. |

**The other sections that say "No second reader yet" keep that mark.** Those from "A seed that became an expected failure" on were read as descriptions, without their diffs. By their own words, these are looser:

- `tests::a_cell_is_set_back_by_five_minutes_…` went with its limit.
- The audit's scene `backup` gives `--partial` after a backup that failed. That was not run.

## After signposts, unhurried work and the new handovers were merged

No second reader yet.

| test | change, and why |
| --- | --- |
| `repairs::a_busy_cell_on_the_thinnest_uplinks_…`, both | **A regression, and neither test was wrong.** Their seeds, scenes and limits stand. They are expected failures of [631](bug-631-words-on-thin-lines.md). |
| `many_cells::when_eleven_come_back_…` | **Its joins took 5.15 s, for a limit of 5,** and 2.8 to 6.9 s on seeds 2 to 5. That check, unchanged, is now an expected failure of 575. The rest of the story allows the joins 10 s, which now count towards its 90. |
| `repairs::so_does_one_whose_players_leave_nothing_…` | This expected failure passed by chance. It now demands the same at three rates. |
| `floods::`, all | The scene waited 45 s for the cell to find its best coordinator, and that handover now comes in the 50th second. It waits 75. The floods and limits are the same. |
| `breakdown::a_forwarder_costs_a_second_trip` | The mean of the slowest eight actions included a fourth trip, which no forwarder caused and which was not traced. The same ranges are now asked of the actions near p99. |
| `false_reports::nor_is_one_with_an_entry_…` | A true entry took the forged one's place between the two questions, so all of the copy was refused. It then asks once more, and demands that the log has moved. |
| `moves::` | A repair recruited the player, who must host nothing. Up to three such players are tried until the scene is set. |
| `outsiders::an_honest_peer_that_a_liar_has_seated_…` | On its first seed the liar no longer seated its dupe. Such a seed is passed over, as one already was whose host did not believe the two. One must still go through. |
## Without sittings, and two scenes

No second reader yet.

| test | change |
| --- | --- |
| `twins::nor_does_one_that_stood_in_…` and `nor_if_the_first_has_rebooted_…` | Expected failures, with the same seeds and limits. Their mend [lost saved actions](bug-433-second-machine-freezes-cells.md#the-sittings-went-out-again), and is gone. So are its five guards in the model, and `Poll Sittings` in `gate_tests`. |
| `twins::but_a_disk_that_goes_back_…` | It no longer asks that every cell answers midway, which is that freeze. What it asks of the old disk is the same. |
| `custodians::so_it_does_if_that_one_has_a_change_of_voters_under_way` | The cell changed hands during the first removal, so the second was withheld at the wrong peer, and five followers logged it. The story now waits for a coordinator that stays, and checks that it has. It fails as K27 says. |
| `forged_thaws::nor_while_its_group_is_frozen` | **K51 is not mended.** The forged successor ran within 15 s, at version 0 where the cell had reached 12. But the story waited for the custodian to see all founders awake, which took 65 to 70 s of its 60. It now also counts a successor that runs, which is stricter. |

**The swarm's `worlds_with_a_liar_…` met a regression, and was not wrong.** Eleven worlds did not recover, where it allowed six. That bound, on the same small worlds, is now an expected failure of [K56](bug-k56-worlds-with-a-liar.md#more-of-them-stay-broken). The other checks stand.

## The late changes, read again

A second reader (a model, which wrote none of these) read the tests' diffs since `88cf6ab6`, and `9cd3efa0`. It ran nothing, so the times and counts above are their authors'. Those rows describe the changes truly, but for what is added here.

| change | verdict |
| --- | --- |
| `repairs::a_busy_cell_on_the_thinnest_uplinks_…`, both | **A regression, openly recorded** (631). Both still judge each second, but stop before the median wait and the last check of the promises. |
| `repairs::so_does_one_whose_players_leave_nothing_…` | Stricter once 462 is mended. It raises a load to fail again, and nothing holds the rate of 20. |
| `many_cells::when_eleven_come_back_…` | **A regression, openly recorded** (575). The passing story allows the joins 10 s for 5, and is a little stricter on its 90. |
| The swarm's `worlds_with_a_liar_…` | **A regression, openly recorded** (K56), **and looser:** nothing now bounds the misled small worlds that stay broken, so all 30 could. The old bound also counted the 12 large worlds. Breaches of safety fail it as before. |
| `twins::nor_does_one_that_stood_in_…` and `nor_if_the_first_has_rebooted_…` | **A regression, openly recorded** (433), and rightly chosen. The model's test of sittings and their place in `gate_tests` went with the mechanism. |
| `twins::but_a_disk_that_goes_back_…` | **Looser than its row says.** Its last check is the same, but a sound disk is now also found old in that scene, so it no longer tells the two apart. The new `nor_does_such_a_disk_open_…` holds the loss. |
| `breakdown::a_forwarder_costs_a_second_trip` | **Looser,** after a failure that was not traced. The fourth trip of the slowest actions now goes unseen. |
| `floods::` | The same limits. It changes a scene's timing after a failure, for a reason that is not the flood. |
| `false_reports::nor_is_one_with_an_entry_…` | As strict on the false copy. A little looser on keeping the true part, which gets a second try. |
| `moves::` | As strict: only the scene is retried, never the save. |
| `outsiders::an_honest_peer_that_a_liar_has_seated_…` | As strict on the promise, and looser on its scene. Why the first seed no longer seats the dupe is not said. |
| `custodians::so_it_does_if_that_one_has_a_change_…` | As strict, and it checks its scene. |
| `forged_thaws::nor_while_its_group_is_frozen` | Stricter. |
| New: the expected failures of K6 and of `two_machines`, punching's addresses, and a door that closes | They only add checks. Both expected failures are in the known issues. |

**What `6d61f7f4` keeps.** Nothing of the sittings was found in the code, and `restart::verdict` is the model of `f4146539`. `CHANGELOG.md`, `RECOVERY.md` and the known issues agree with the code.

The mend for unseating does let a replica vote where `f4146539` would not. One of a pair is now also excused if it awaits its first poll or is `Unproven`, and the excuse survives a restart.
It still needs a twin that was itself doubted, the other voter's answer as a witness, a poll, and a log that ends where it did. A copied or outdated disk, a later entry, or new evidence in any cell ends the excuse, and a lone voter never gets it.
**The reader found no way to lose a save by it** that an `Unproven` disk did not have before. That is a reading, and no proof:

- No model was changed for the wider rule, and no story is named for it or for `Repute::Unseated`. By [433's entry](bug-433-second-machine-freezes-cells.md#the-sittings-went-out-again) it rests on 42 random seeds, whose test looks only for freezes.
- That entry's "any evidence against the disk ends that" is a little too strong. Hearsay that the disk has heard before goes through `uphold_verdict`, which passes over a replica that is already `Contested`, as it did at `f4146539`.
- `twins::no_cell_stays_frozen_however_two_machines_come_and_go` claims more by its name than is now true.

## Races in real time

| test | change |
| --- | --- |
| `archives::the_old_worlds_later_backups_…` | It killed a successor of seven cells and expected some to be unborn. In CI all seven were born first, so `refound` rightly ran on. The world now has more cells than a lone founder bears unasked. The test waits for those births, checks that the last cell is not among them, and reads that cell's pages too. |

## A model of two machines

| test | change |
| --- | --- |
| `restart::one_of_two_voters_may_take_its_seat_back_…` | Replaced, with its model, by `models/tests/twins.rs`. That has the same four lists of configurations and the same three promises, with reboots, numbered lives and seats that are taken back. Two scenes begin with a scripted promotion, and no coordinator demotes itself or skips `Settle`, as none does in the peer. Its one refutation gave way to five. |
| `archives::followers_take_a_successors_chunks_…` | It bounded what the founder sends, which rests on who has followed first and on waits of three seconds. At a load of 100 to 400 that was 0.4 to 3.2 MB in ten runs, against a bound of 3.6. Holding the births back until all had followed gave 4.1 MB once, and 0.3 MB at a high priority. The same scene now bounds, by the same figure, what the old hosts fetch at all, which is at least four times the bound without their old folders. `chunks::tests::in_a_successor` shows in virtual time that the others ask the old hosts, and the founder only after a silence. **No test now follows that lookup through real peers to a figure.** |
| `archives::scheduled_backups_go_on_…` | It waited for the count of backups to grow by two, but only seven are kept. It now waits for two new names. |
| `doors::a_door_gets_a_certificate_…`, `visit.test.ts` | Their fixed ports on 127.0.0.1 were among those that other tests' peers pick. They are now below them. |

## Clocks behind a relay

| test | change |
| --- | --- |
| `gate_tests::no_kind_of_message_gets_through_…` | It lists the new `Feed ClockGains` as open. Like a batch, that counts only from the feed's parent. |
| `slow_clocks::so_does_one_whose_events_fall_behind_…` | Its helper now takes the scene and the rate of the delay as arguments. Both are as they were. |
## Expected failures that pass again

| test | change |
| --- | --- |
| `repairs::a_busy_cell_on_the_thinnest_uplinks_…`, both, and `so_does_one_whose_players_leave_nothing_…` | Ordinary tests, with the same scenes, seeds and limits ([631](bug-631-words-on-thin-lines.md#both-pass-again-on-five-seeds)). |
| `many_cells::eleven_who_come_back_…` | The same ([575](upkeep.md#eleven-who-come-back-575)). `when_eleven_come_back_…` allows the joins 5 s again, for 10. |
| `collections::a_friends_false_copy_…` | It wrote the false copy into a running peer's folder, where a round of copying could write over it. The peer is now down meanwhile. This was read, and not seen. |
| `punching::a_guest_behind_…`, both | The kernel's count of a router's entries includes lapsed ones for some seconds. So when a round of guesses missed, as 17 in 1,000 do, the next could be added to it. With the first round dropped on purpose, that gave 1,442 in one run of four. The table is now listed first, which removes them: at most 1,037 in four such runs. The bound is the same, and so is the wait of 90 s: such a guest was in play after 48 to 63. Two misses in a row, 3 in 10,000, would still outlast it. |

## The changes since `9b006db6`, read by another

A second reader (a model) read them up to `6862bed6`, and ran nothing.

| test | verdict |
| --- | --- |
| `archives::followers_take_a_successors_chunks_…` | **Looser,** as its row says. It shows that old hosts use their own folders. That the others spare the founder is now shown only by a unit test, which is handed the old hosts. It would also pass if `fetched` read nothing from the logs, since no peer is required to have fetched anything. |
| `archives::the_old_worlds_later_backups_…` | Stricter. It can still fail by chance, if the founder's home is the last cell and his login bears it: one key in 2,000. |
| `archives::scheduled_backups_go_on_…`, `doors::a_door_gets_a_certificate_…` | As strict. |
| `visit.test.ts` | As strict. But ports from 10,000 include 10080, which browsers block, so one run in 2,000 would fail. A range from 11,000 has no such port. |
| `collections::a_friends_false_copy_…` | As strict: the false copy must still be named, and left out. |
| `punching::a_guest_behind_…` | The same bound, on live entries. Its row states the chance that is left. |
| `restart::one_of_two_voters_…`, now `models/tests/twins.rs` | Wider in lives and reboots, and narrower in the two scenes with a scripted opening. Every refutation is now of `ONE_COORDINATOR`. The old one was of `NOTHING_LOST`, and no test shows that the new model can break that promise. |
| `gate_tests::…`, `slow_clocks::…` | As strict. |
| `repairs::…`, `many_cells::…eleven…` | Stricter. |

These had no row:

| test | verdict |
| --- | --- |
| `lying_voters::a_cell_that_has_come_to_need_a_liar_…`, `needed_liars::one_of_three_…`, `unguarded::a_coordinator_whose_vote_is_needed_…`, the swarm's `few_small_worlds_stay_broken_…`, `twins::a_copy_does_not_go_on_with_a_demoted_third_…` | Stricter: expected failures became ordinary tests, with the same scenes and bounds. All but the last are expected failures again since `e183f359`, which undid their mend. |
| `many_cells::so_do_friends_who_quit_together_…`, the crowd of `starved`, the model's `steps.rs` | Only rearranged. |
| The model of twins: "the first is elected in a later life …" | Reworded for lives that leap. It is no promise. |

Of the new tests:

- `doors::a_visitor_whom_the_next_door_refuses_…` runs on real processes, and needs the second door to stay full. If that door is silent for two seconds, as on an overloaded machine, its visitor leaves and the scene changes. Whether the test then fails was not traced.
- `web/test/doors.test.ts` runs in virtual time.
- `restarts::a_minority_of_old_disks_waits_…` has no member that must wait for its turn to ask again. That is [where the wait was too short](unavoidable.md#the-latest-arguments-read-by-another).

## After the last merges

| test | change |
| --- | --- |
| `last_calls::so_it_does_on_a_peer_with_so_many_cells_…` | Deleted with [the short first round](several-old-disks.md#the-wait-began-too-early), which it tested. |
| `seeds::few_small_worlds_stay_broken_though_it_did` | An ordinary test again, with its old seeds and bound. It passes by a shift of timing, and no mend. |
| `letters.test.ts`, all that write | "Forget in one tab…" failed once with the text `firstthird`. The words of the letter that was given up came back to the field between the two steps of the browser's `fill`. The field is now filled until it has just the text. No assertion changed. |
| `repairs::a_peer_that_returns_in_a_backlog_…` | Unchanged. Its body is shared with the expected failure of 1040, on seed 2. |

A second reader (a model) has read these changes, and two of the audit's. It ran only the group's stories.

| test | verdict |
| --- | --- |
| `last_calls::so_it_does_on_a_peer_with_so_many_cells_…` | Rightly deleted: with no short round, its scene cannot arise. But it was the only story of a voter who is asked late, and such a voter could still be left out: [1072](several-old-disks.md#1072-a-voter-whom-the-old-disks-did-not-know). No group story now has a member that must wait for its turn. |
| `seeds::few_small_worlds_stay_broken_though_it_did` | As strict: the same thirty seeds and bound. It passes without a mend, so the next shift of timing may turn it red. |
| `letters.test.ts` | As strict on what is sent and shown. The field must hold just the text before "Send". A field that spoilt its text only once would now pass, which no test was about. |
| `repairs::a_peer_that_returns_in_a_backlog_…` | As strict: the same world, seed and bound. |
| The scene `release` in `audit/overlapping/orders.py` | As strict where four in five of those who have played have updated. Below that it had demanded what the manual refuses. It now adds `--anyway` after a refusal, and still demands all that follows. Its count of friends is its own, and includes any who were expelled, so near the line it may excuse a wrong refusal. `audit/trials/patches.py` checks the refusal itself. |
| `audit/overlap.py` | As strict. Peers that a stuck scene had set aside now stop playing before the last audit. Their actions are still judged, and the run is still recorded as stuck. |

## The loosened tests, settled

A second reader (a model, which had changed none of them) compared each with its form at `24302c33`, and ran the strict forms named here. The restored and new forms are that reader's own.

| test | verdict |
| --- | --- |
| `repairs::a_cell_whose_play_fills_the_lines_…` | **Split into two exact expected failures,** with the same load and limits. It had failed before any voter was lost, and so showed nothing of 462. `…saves_each_line_within_three_seconds` is 631's: two lines of ten are. `…replaces_three_voters_soon_…` now always loses the voters, and must fail as "a player waits five seconds". A cell that is short of voters fails both. |
| `repairs::so_does_one_whose_players_leave_nothing_…` | Restored already, and stricter: it passes at three rates, the old one among them. |
| `missed_lines::so_does_a_crowd_in_whose_coordinators_home_…` (K76) | **Restored** to 300 ms. It takes 1,084. |
| `missed_lines::…_while_nobody_uploads` (734) | The strict check still fails, and is that exact expected failure. Its four seeds take 305, 286, 286 and 393 ms, and the first is the old scene. |
| `false_answers::a_player_who_is_sent_after_…` | **Restored** to seven cells, and passes. The seventh passes by timing: with three of five liars it is K62, whose expected failure stays. |
| The swarm's `worlds_with_a_liar_…` | **Restored:** `FORKED_BY_A_FOLLOWER` is gone, and it passes. Seed 1700000023 had lost its excuse already. An alarm is accepted only beside a forged arrival on that peer's disk, in a cell of at most three voters. |
| `requests::one_id_with_one_action_…` (K15) | Not restored. The old form still fails. But its two clients send the same bytes as one client that retries twice, so no peer can tell them apart, and [the promise](../docs/GUARANTEES.md) defines them as one request. |
| The lab's `gate` tests | **Restored** to 10 s of settling, and pass. 724 has its own expected failure. |
| `uplink::copying_takes_over_half_…` | **Restored:** the old bound, probes included, stands beside the newer two. It holds with no room: 13 of 1,345 datagrams wait, all of one probe. |
| `short_cuts::the_sources_voters_send_…` | **Tightened,** with its sibling: both demand that a certificate was lost, and that the promises hold. |
| `short_cuts::a_traveller_asks_for_the_view_…`, and three more | As strict: only the scene is repeated, and the crossing gets one try. No handover intervenes today, so all four run as they first did. The stale route that the repeat steps round is now an expected failure, `so_it_does_if_the_destination_has_changed_hands_…` (1470). It demands the old check after a forced change of hands. |
| `transfers::a_destination_that_has_just_…` | As strict. A coordinator who has just taken over has committed nothing, which is not the story's premise. The old form passes too. |
| `custodians::`, `forged_thaws::`, `unguarded::`, `laggards::` | As strict, by reading. Each needs one peer to coordinate throughout, or the old voters to be gone, and now sees to that first. No bound on an outcome is wider. |
| `packets::events_that_have_gone_ahead_…` | As strict. A second copy adds 100 datagrams to some 420, and the bound is 490 where it was 510. A probe is no copy. The old form passes too, at 424. |
| `crowds::a_relay_that_alters_…` | As strict, by reading. An altered append is no batch, and its alarm is right. Over 100 messages must still be altered. |
| `crowds::the_tree_outlives_…` | As strict on strays, by reading: a request is forgotten only once an order has left the player under its parent, and `Starved` always counts. Its last checks, five seconds after the crash, still allow only the idlest relay to go. |
| `misfits::visits_over_days_…`, `…set_back_by_five_minutes…`, `followers::`, `losses::` | **Looser, and not restored.** They tested a tracing of items, and rulings that a follower brings, and that code is gone by design: [one cut](successor-is-one-cut.md), and [rulings of one world](rulings-of-one-world.md). A successor keeps less than it did. Their replacements demand the exact cut, and that what stays behind is reported. |
| `nat_pmp_gives_the_port_…` | **Restored:** the lease ends exactly 60 s after a moment between the request and its return. |
| `a_log_needs_no_scrub_…` | Not loosened: it is new, and has all three cases on Linux. On Windows no test removes the open log. Not run under Wine. |

## Waits that held at once

A second reader found both as strict on outcomes. [The cause](bug-u13-marbles-peers-lose-each-other.md) is the same for all three.

| test | change |
| --- | --- |
| Marbles' `a_bug_in_the_rules_ends_no_peer_…` | Peers come back on their old ports, each on a loopback address of its own. After each restart it waits for two partners that have been heard, where it waited for two remembered contacts. Its checks and its time limit are the same. `the_second_release_rolls_…` shares the start, and had the same race. `discovery::` has the friends who move. |
| `losses::a_friends_damaged_log_…`, and the story of a pardon in `invitations::` | They waited for `contacts > 0` to show a meeting, and now wait for `partners_up > 0`. Stricter. |

## With the mends of bugs 1200 to 1449

Each was read by a model that had not made the change, from the diff. None was run by its reader.

| test | change | verdict |
| --- | --- | --- |
| `post::a_player_whose_crossing_waits_for_a_frozen_destination_can_post` | Now `…_posts_nothing_until_that_cell_is_back`. It asserted the very clearance that is bug 1200. | **Reversed, on purpose.** What 456 gave is taken back, and `GUARANTEES.md` says so. It checks the reply, but not that the friend's mailbox lacks the refused letters. |
| Two of `dismissals::` | Each counts one more ban: the stolen second key's (1333). | As strict. Both now assert who is banned. |
| `order::tests::a_thief_…`, `approve` in `lineages/histories.rs`, `cli::invitations::…a_public_link_…` | Only the calls. | As strict. Random histories no longer hold protocol 24's unmarked approvals, which only `bans::legacy::tests` has. |
| `last_release::its_backup_stays_under_another_name_…` | It asserted the refusal that is bug 1395. | As strict. The old bytes must still survive exactly. |
| `archives::a_damaged_chunk_comes_from_the_old_folder_…` | It passes `--partial`, since without that it is bug 1263. | As strict. No assertion changed. |
| `restores::the_newest_folder_is_not_taken_for_an_old_one_…` | It pinned bug 1222, and now demands that the newest folder saves. | As strict. |
| The crew's `log` | It waits until a change from two voters to one has been sent, which is now after the write (1400). | As strict. But no story that uses it can crash between logging that entry and writing it. |
| `gate_tests` | `Serial Show` passes from anybody. | Wider by one kind, which proves itself by a keyed hash. |
| `last_calls::a_voter_that_is_up_and_never_answers_…` | None. | **Weaker in meaning:** it now stands for a voter that is never heard. Two new stories bound the wait for one that is heard, at 13 s and 121 s. |
| `the_key_that_runs_a_door_plays_through_it` | It asserted the refusal that is bug 1246. | Rightly replaced. |
| `outcome_of` in `stories/doors.rs` | It takes only the outcome with the request's id. | Stricter. |
| The loopback's and the simulator's pages | They resume their login, as real ones do. | As strict, but they no longer try a fresh login at a reconnect, as pages of f4146539 do. |
| `a_key_plays_in_a_page_while_its_peer_votes…` | It was new, and missed its 3 s in one case of three. | **Looser there, and not mended:** that limit is the expected failure 1500. |
| The browser test of 1425 | It was new, wanted names, and failed. | **Weaker:** it is an expected failure that finds a key in their place. |
| `custodians::founders_are_woken_however_late_they_come_back` | A filter sets the scene that it describes. | As strict. |
| `forged_thaws::a_true_thaw_does_not_start_…` | A second reader audits, since the first may not be shown less than it has seen. | As strict. |
| `repairs::a_cell_whose_play_fills_the_lines_replaces_three_…` | The expected failure accepts either of 462's symptoms. | **Pinned more loosely.** It turns red only once both are mended, but a repair that never ends would pass for the known issue. |
| `doors::a_visitor_at_its_next_door_plays_first_…` | "At most 8 of 17 met" became "at most three beside its cell's voters". | **Looser in the total,** which may now be 12. The old bound was below a group of nine, any of whom may send receipts. As the reader asked, it demands nine voters. Which mend raised the count was not traced. |
| `visit.test.ts`, "a phone types a name and plays…" | It waits for three voters again before it pauses a second door. It failed whenever the page had picked the other door first: that one had lost its votes, so the second pause took one of two. Forced into that order, the old form fails and the new one passes. | The old one was wrong, and the new one is as strict. |
| `frozen-mailbox.test.ts` | The five who are stopped leave the writer's island running. The old form failed in 3 of 5 runs once 1200 was mended. | As strict for what it tests. **The old one was wrong only because that promise was weakened.** |
| `inheritance::a_takeover_that_no_cell_has_taken_up_…` | Its scene moved into a helper. | As strict. |
| `seeds::a_pair_recovers_though_one_vanished_as_the_others_quit` (1073) | Since 1630's mend the cell is still frozen, but the swarm excuses it. A first new form demanded that nothing is excused. | **Refused:** the later wipes might earn that excuse anyway. As the reader asked, it now looks for cell 0's coordinator while both voters run with their disks. The seed must also pass the swarm. That form has no second reader, and why the swarm's verdict changed is not traced. |
| `post::…posts_nothing_until_that_cell_is_back` | It also counts the letters in the friend's mailbox. | Stricter. |
| The three tests of `door/line.rs`, helpers in `takeovers::`, `dismissals::`, `twins::` and `visitors::`, and `World::add` | Calls and splits. | As strict. |
| `visitors::a_ban_that_another_has_lifted_…` | It was new, and was changed twice before its commit: the first form passed without the fix, and the second failed with it. | The last form asserts what 1570 claims. Why the second failed is only inferred. |

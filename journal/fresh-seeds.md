# What fresh seeds found once releases and certificates were in

None of these lost, forked or duplicated anything. Three froze a cell for good. A seed flips with any change of timing, so most causes have a scripted story too. Each of those was seen to fail without its fix.

## A goodbye is shorter than the wait after a start

**Seed 2000910286.** Of seven voters, three were cut off and two said goodbye. The coordinator had just restarted, and so gave the three 20 s to turn up. Until then it could only try to shed a leaver, and those who
answered were no majority of the six that would be left. It shed the three at 30.33, 30.44 and 30.53 s. The goodbyes ran out at 30.53.

The first guess was a race, which would need each leaver to say how long it has left. But the group had had 17 s. A goodbye lasts 19 s and the wait 20, so any goodbye just after a start ran out, even among three friends.

**The fix.** Nobody is waited for while the group's majority needs a leaver (`votes::loss`). A shorter wait would only have moved the window. What is left is a cut that begins in the last second of a goodbye.

Test: `votes::a_goodbye_just_after_a_start_…`, where the goodbye took 19.005 s.

## A successor's calls crowded each other out

**Seeds 2000910496 and 2000920001.** The guess was that eight calls a round are too few. They were too many. A round has 100 kbit/s, so each packet of a handshake takes 110 ms, and the absent are tried four times.
Thirteen calls and two go-betweens began at once. The one friend who was online first answered at 2.9 s, and a handshake is given up at 3.

**The fix.** Calls begin half a second apart, those whom a search has just found first. A higher rate would take more of a thin line, outside the scheduler. A round now lasts up to eight seconds where it took four.

Test: `routers::whichever_friend_is_the_only_one_online_…`.

## A peer that is alone does not know that it is hidden

**Seed 910473.** The restart rule was not at fault. The rebooted voter was behind a symmetric router, and only the DHT could show it the one open peer. A hidden peer searches every 15 s, but it takes another peer to
tell it that it is hidden. This one read the record at 124 s and next at 158, and was confirmed a second later.

**The fix.** A peer that is alone, and has no cell that runs, searches as often. That is four times the DHT traffic while it waits. Somebody who plays alone pays nothing more.
Writers of the record still overwrite each other ([286](bug-286-slow-way-in-by-the-dht.md)), which kept the open peer out of it for half a minute here.

Test: `routers::a_restarted_symmetric_peer_…`.

## A cell switched on the strength of the dead

**Seed 2000920020** had two causes.

- Eight of nine voters had the new rules, but four of them had gone. The ninth halted at the switch, and took the majority with it. The seven must now be running. Test: `orders::a_cell_does_not_switch_…`.
- The other four then promised to a thaw. The ninth updated, but they remembered its seat as vacant, and so never asked for their release. Its next message now clears that. Test: the group's `halts::a_member_that_had_halted_…`.

## Nobody could prove the group to its own voter

**Seed 921027.** A voter was down for six seconds, in which an order had most of its fellows replaced. A recruit's snapshot had only the last certificate, and the rest was to follow once the coordinator's uplink was free.
The coordinator lost its disk first, and the dismissed had erased their logs. Two recruits and that voter were a majority, and it could not believe that they were members.

| option | |
| --- | --- |
| The whole chain with every snapshot | 24 KB for each repair. [Less than that](certificates.md#what-failed-on-the-way) has slowed a return. |
| No vote until the chain has come | A group in danger would wait for all other copies. |
| **As many links as any voter lacks** | One, unless a voter is behind, or has not been heard since the election. |

Test: the group's `certificates::recruits_can_prove_their_seats_…`.

## A short queue put off the news of a stall

**Seed 920000.** A newcomer queued for three seconds and then met a slow cell. Its eight seconds of patience began anew after the queue, so `status` was silent at ten. They now begin anew only after a queue that outlasted them.
This one has no story.

In **seed 921150** the queue itself took ten seconds, and the swarm was wrong: `status` had shown the newcomer's place throughout. After a queue of six seconds or more, its ten seconds now begin anew.

## An old program showed a cell of later rules

**Seeds 921295 and 2000921102.** A peer that had not heard of the order was given a stale view of a cell that had switched. Only fresh views were checked for their rules. It now ignores such a one.
This has no story either, only the first seed's scenario.

## The judge knew only the built-in recipes

Once the swarm drew patches, five of the first seventy seeds or so lost items "that no action explains". The judge took the craft of an added item to cost nothing. It now knows that the lab's costs one.

## Left open

Seeds 2000921125 and 921475 were [traced later](more-fresh-seeds.md).

## Found by reading

- **A group that had drifted from its key asked only the twenty nearest peers,** even for an empty seat. If all of those were too old, it stayed short. After one search in vain it now asks farther off.
  Test: `orders::a_group_fills_its_seats_…`. Its first form passed without the fix, since all eight recruits were found before the group had drifted.
- **Removing two voters who were too old or expelled gave a branch the majority for a moment:** five friends and four guests became three and four. A guest now loses a vote first, as when friends die. Test: `guests::nor_does_it_while_two_friends_…`.

## A player who can reach nobody

**Seed 2000910436** is simpler than [235](bug-235-no-open-peer-left-to-call.md). No open peer ran at all, so no packet could pass between a player behind a symmetric router and anybody else.
As for [293](bug-293-delivered-transfer-has-not-ended.md), that excuses nothing. The groups must be whole and all other players must act. Only then is one open peer started, and that player must act too.

With the timing of these fixes, **seed 910473** became 235 itself. The newcomers got in without the DHT, so the swarm no longer turned it on. The symmetric voter had crashed 23 ms after the first of them came, and all older open peers had left.
Such a world now gets the DHT for its recovery, and no excuse (`swarm/src/hermits.rs`). The rule goes by the lab's own record of who ran when, so a peer that forgets an open one still fails.

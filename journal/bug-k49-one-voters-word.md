# K49. A player took one voter's word (mended in part)

The ends of a session are mended. **The part for `saved`, `264d497d`, was [taken out again](#why-saved-went-out-again).** What follows describes both as they were built.
**Since then [`saved` and events have become a majority's word](a-majoritys-word.md),** outside crowds. That page says what is left of them.

**Found by** a reader of the code, which is a model.

**How it showed.** A coordinator with `FeignSaved` had a client told `saved` for an action that it never proposed. One `Forked` from a follower ended a session.

**Cause.** Any voter may answer for its cell.

**Fix.** Among five voters or more a second one must agree ([SECURITY.md](../docs/SECURITY.md#what-a-player-believes)). A session had four ends: `Fenced`, `Forked`, a reply that contradicts what was seen,
and a later era in the route. The last turned up only in the new test. The player keeps the voters that it first knew of, since a liar can rewrite the route.
Silence counts as consent after two seconds, so neither an earlier release nor a cut line stops a player. Only a voter that has a coordinator denies anything.

| for `saved` | |
| --- | --- |
| Check only `Outcome` | A liar would send an event. |
| Receipts name the actions that an entry holds | A liar would log one under a wrong token, which applies nothing. |
| Ask after each action | A round trip and four packets each. |
| **Followers apply the entry, and name what it saves in the receipts that they send anyway** | No trip and no packet in calm play. |

**Cost.** About a dozen bytes in the receipts to whoever acted. The prompt followers of a watched cell keep a state and apply each entry, which they used to put off. We did not measure that in memory or processor time.
Without a receipt, as for a first action or on a busy line, `saved` takes a round trip more, and maybe a handshake. Events are no later. Among silent voters one action a minute, and any sent beside it, waits two seconds, and so does the news of another login.
An action that is saved just before its deadline may end as `unknown`. No limit in the stories of costs, packets and round trips had to change.

**Tests.** `no_voter_can_end_a_players_session` and `no_client_is_told_saved_for_what_nobody_holds` failed before. Two more in `false_answers.rs` drop the new messages, as an earlier release would.

## What is left

- Any voter can become the source of a player's events. Checking each event would take a second voter's digest of each batch, and the view would have to wait for it.
- So it can show a crowd, in which nobody is asked. A real crowd's voters would each need a session with every player.
- A false reply that contradicts nothing is taken, and the true history then ends the session.
- Two voters are no majority. A liar who gives an entry to one follower alone has it seconded, and it can then be lost.
- A liar's second key can second it, once the liar has named that as a voter.

`no_follower_can_make_itself_the_source_of_a_players_events` is expected to fail.

Seconding `saved` shifts timing, and `first_sails::no_first_sail_is_refused_while_friends_arrive_for_the_evening` then failed: a sail at 332.8 s was refused, just as a friend returned. That was [K83](bug-k83-first-sails.md).

## Why `saved` went out again

A tester (a model) found that it harms honest players during an update. Among seven voters of 0.1.0, an updated player's median wait for `saved` was 1.3 s, where it had been 0.13 s.
Only an updated voter can second. His own replica got its entries in batches, and denied until then. And each late second ended the excuse for silence.

Four marginal tests also failed with it, and were not traced: `breakdown::an_action_takes_three_trips_…`, `quic_model`, `homes::a_crowd_whose_nine_hosts_…` and `homes::an_upload_that_lasts_five_minutes_…`.
A liar could get round it by feigning a crowd, so the old bug was not clearly the worse one.

To bring it back, ask for a second word only in cells under rules 19, where no voter is old, and trace those four. `no_client_is_told_saved_for_what_nobody_holds` was an expected failure again.

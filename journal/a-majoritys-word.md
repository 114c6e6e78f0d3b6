# `saved` is a majority's word

## The problem

A player believed its coordinator. One that lied had a client told `saved` for an action that it never proposed ([K49](bug-k49-one-voters-word.md)). One with faulty memory showed its mistakes for up to two minutes ([K14](bug-k14-unnoticed-forks.md)).
Both had an expected failure. `264d497d` had asked a second voter, taken silence for consent, and been reverted.

The hard part is the watcher without receipts. They are sent only when that is easy: not before a handshake, for a long batch, on a thin line or across a change of voters. The coordinator's batch made up for all that, and now proves nothing.

## The design

The state has a hash chain of its events. A follower applies each entry as it logs it, and its *word* is the version and digest that this gives. A watcher holds events until a majority's words match its own chain, and so does the root.

Only the chosen rows were built. The other figures are estimates.

| how a word reaches a watcher without receipts | |
| --- | --- |
| It asks the voters | Two trips more, and handshakes first. A half-connected player may never reach a majority. |
| Voters sign, and the coordinator passes four signatures on | About 280 bytes for each batch and watcher, which is twice the batch. Five signatures to make and four to check for each entry. |
| The same, only on request | Four trips more for every first action in a cell, which would set the p99. |
| **A code for each player, under the X25519 key of voter and player** | About 50 bytes for each batch and watcher, in the batch's datagram. No trip, no session, and one key for each pair. |

A coordinator cannot check a code, so a lying follower can spoil its own. The watcher then asks, and is sent every voter's.

| what is hashed | |
| --- | --- |
| Each entry's events | A lost word leaves a hole, and a restarted voter has no events from before its checkpoint. |
| The view | It lacks satchels and action ids, and is kilobytes to encode. |
| **A chain in the replicated state** | Any later word covers all earlier ones, through restarts, snapshots and failovers. It takes a new command, since old logs must replay to the same bytes. |

A word that is passed on names no epoch. It says that a durable log gives these events, and the coordinator says that they are committed. Drafts still need receipts that agree in epoch, configuration and incarnations.
So nothing is shown that would not have been before, and the models of committing are as they were.

A `saved` that no event shows is a retry's. The coordinator asks the voters as it answers, which costs two trips more. The action stays open, so its next copy is the only timer.

## What it costs

`evening`, simulated for a minute. The earlier program is `24302c33`.

| peers, seed | | `seen_ms` p50 / p99 / p99.9 | `cross_ms.p99` | packets a second, p50 | share of the uplink, p50 |
| --- | --- | --- | --- | --- | --- |
| 300, 49101 | before | 76 / 112 / 139 | 402 | 72.8 | 1.08% |
| | with words | 76 / 112 / 130 | 387 | 73.0 | 1.12% |
| 200, 49102 | before | 76 / 112 / 136 | 318 | 58.5 | 0.89% |
| | with words | 76 / 111 / 132 | 353 | 59.9 | 0.98% |
| 200, 49103 | before | 79 / 120 / 140 | 333 | 63.8 | 0.83% |
| | with words | 79 / 120 / 136 | 341 | 61.6 | 0.85% |

The simulator took 5% more processor time on each of the last two seeds: 254 s for 242, and 249 for 237. Those were development builds, side by side on a busy machine.
Each follower of a watched cell now keeps a state and applies each entry, which a quiet cell's used to put off. We did not measure that memory, nor real peers.

## What failed

| test | cause | |
| --- | --- | --- |
| Three of `planted` | The words hid the planted bugs from the judge. | Those bugs turn the words off too. |
| `false_answers::a_player_who_was_told_of_more_crossings_…` | An old bug. A peer that restarted within three seconds of a snapshot was refused another, as if that were still on its way. And a traveller who had no view of its cell waited for its landing to have its departure borne out. | Both mended. |
| `failovers::one_whose_router_overflows_…` | An old bug, which one seed now met. A coordinator that had followed a short reign kept its cell for 20 s, even behind somebody else's upload. | Mended. |
| `costs::nor_for_shorter_ones`, `crowds::the_tree_outlives_…`, `homes::a_crowd_whose_nine_hosts_…` | **Not traced.** Each failed once, and passed after the next merge of unrelated changes. In the first a line got no `saved` for 26 s, and the test does not repeat one that is refused. It then passed on thirteen other seeds. The last is [known to flip](stories-that-flip.md). | |
| `short_cuts::a_traveller_asks_for_the_view_…` | The source named an earlier coordinator of the destination, and the story drops the assignment that would correct that. No word was missing. | Not mended. |
| Two of `custodians` (`thaws_beside_the_shed`), and `forged_thaws::nor_if_one_of_those_keys_…` | The first two say that their scene is not set. The last is an expected failure that no longer failed as expected, and was not traced. | Not mended. |
| `packets::events_that_have_gone_ahead_…` | 612 datagrams for 430. Four retries brought 32 words. Three actions met bursts of 35 to 80 datagrams with no message in them, from others than the coordinator. They look like probes of an uplink, which we did not confirm. | It [counts each action by itself](changed-tests.md#a-majoritys-word). |

**A wrong guess.** We first blamed that count on words that left in datagrams of their own. They share the batch's.

## Views, refusals and crowds

A coordinator with a faulty state still showed it in three ways: in a fresh view, in a refusal that the others did not give, and in everything that it told a crowd.

| for a crowd | bytes on the root's uplink, estimated | |
| --- | --- | --- |
| A code for each player | 10 for each watcher and batch: 9 KB a batch at 900 players | |
| A code for each player who acts, in the batch | 10 for each event and child: a third more stream | It needs a key for each pair of voter and player. |
| Four signatures on each batch | 256 for each batch and child | Each watcher checks 160 a second. |
| **Only the root waits for the words, and signs what they bear out** | None. The words come in beside the acknowledgments. | It stops mistakes and not lies. A liar could always name false voters. |

A relay that gets a draft takes it only if the receipts' words bear it out at that moment. To hold it would block the root's batch, which comes without words.
A voter now gives its word on each entry of an acknowledgment, and not only the last, or the root would wait for the next commit.
A follower keeps its second state across an election if its log's hash is the same there. A crowd's would otherwise replay the whole log before its first acknowledgment.

| for a view | |
| --- | --- |
| The player checks codes on its own scene | It seldom has the view at just the reply's version, and never behind a relay. |
| Hash the view with every entry | Kilobytes for each entry and voter, and most entries show nobody a view. |
| Fold the view into the stored chain | Two programs that encoded a view differently would halt each other's replicas. |
| **A digest of an entry's answers, which is not stored** | Only for entries with an arrival, a login, an outcome without an event, or the new command `Show`. |

The digest covers the view, the private parts of those who are shown it, and those outcomes. The coordinator holds its answers until a majority's match, and a drafted reply counts only receipts that match.
A player who follows the events needs no view, so its reply now has no private part and waits for nothing. A view that no reply has confirmed is dropped when the coordinator changes.
`majoritys_word::a_fresh_view_…` and `nor_is_an_action_refused_…` each also run with the words off, and then show the mistake. For a crowd, `planted::without_the_words_…` does that.
We have not measured what these changes cost in delay or processor time. The stories of trips, packets and crowds keep their limits.

## What is left

- A liar is believed in a crowd, and for views and refusals. It can also show a crowd in a false view, or name false voters in the route. So this ends a faulty state and simple lies, and not a determined liar.
- Memory that fails after the check, such as a buffer on its way out, is not caught, and nor is the player's own.
- Stale views, audits and answers to mail are one voter's word.

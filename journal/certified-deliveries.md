# Certified deliveries

## The problem

A cell took a delivery, a receipt or news of an avatar on the word of any one voter of another cell. A story showed a voter delivering an invented avatar. And the delivery waited
for the source's coordinator to hear of the commit, though the voters' acknowledgments had settled it a trip before.

## The design

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#a-crossing) has it. None of the rivals here was built.

| chosen | in place of | why |
| --- | --- | --- |
| A voter signs either "logged", with its receipt, or "applied", and both count in one certificate | Receipts only | A later coordinator needs signatures for an entry of an earlier epoch, and receipts may not count for that. Nor can voters who disagree on incarnations hold a transfer up. |
| The coordinator says what is to be signed, and the voter checks it against its state | Each voter signs what it finds | A delivery's floor and past move on, so voters at different entries would never agree. |
| A certificate names keys | Seats, as the group's own do | Seats are the group's secret. |
| A follower loads a second state for each export, and keeps it only from eight players on | Keeping it always | Most followers keep no state at all. |
| The whole certificate follows by way of the coordinator | Only the straight way | A signature that is lost, or a session that is not open, then costs one trip and no timer. |
| The receiver keeps a cell's signers apart from its route | The route's voters | One voter can change a route, and would name itself as the whole group. |
| A delivery that an old world left under way is signed by the voters now | A flag on old deliveries | No message can claim to be old. |

`models/src/exports.rs` has five voters and four epochs, in 4.5 million states. Each of its four guards is needed. Without "own epoch" it finds the Raft paper's figure 8 in twelve steps.
It does not model how signers come to be known.

## What it gains and costs by itself

One seed, 400 peers, one minute, before the voters kept their sessions with the neighbours open:

| | `cross_ms` p50 / p99 | packets a second | mean share of the uplink |
| --- | --- | --- | --- |
| `evening`, before | 223 / 412 | 75 | 1.38% |
| certified | 214 / 417 | 78 | 1.52% |
| `worldwide`, before | 380 / 852 | 94 | 1.94% |
| certified | 367 / 854 | 99 | 2.16% |

A certificate of nine voters has some 620 bytes, and a crossing logs four. Signatures are checked again whenever a log is replayed. The simulator takes no time to compute, so that cost is not measured, and nor is the cost to a large crowd.

With [the other savings](shorter-crossings.md#the-slowest-tenth), on one fresh seed each at 1,000 peers, `evening` has 208 / 409 and `worldwide` 358 / 834. So `evening`'s p99 and `worldwide`'s median still miss, by 2%.

## What failed

- **A liar who could no longer use up a border's numbers still closed it.** Its false epoch stayed in the route after it had stopped lying. A route now lapses when its coordinator disowns that epoch. A liar who keeps at it still diverts the route.
- **The first story of a false receipt passed without its guard.** It guessed the departure's epoch, and two handovers came in between.

- **Followers were to ignore an arrival without a certificate, once their cell had been upgraded.** A second reader saw that only Driftmoor's rules have such an upgrade. Any other game's stored world would have lost the transfers
  since its last checkpoint. The check is gone. It stopped nobody, since a coordinator that can propose a bare arrival can also sign a certificate of its own.
- **Among a few friends a cell's signers were never learnt,** by a coordinator without a replica of it. The same reader found that.

## What is left

[SECURITY.md](../docs/SECURITY.md) lists it. The largest part is that a follower cannot tell whether a certificate's signers are the other cell's voters, since it has no route there. If it refused an entry that it could not
check, a source that had died meanwhile would freeze the destination for good. Its word would have to be gathered before the entry is proposed.

By reading, a liar who gets former voters to take seats in a false group has their signatures too, for as long as a receiver still knows them as signers.

## The outside check

Somebody who wrote none of it recorded 160,128 actions and 12,964 crossings among 3 to 30 real peers, with 2,001 kills and 1,793 simulated power cuts, some of them during a release. Nothing was lost, doubled or forked.
It found two late answers, and neither is mended:

- Four hopeless crossings that one player sent at once were refused after 4.1, 4.7, 5.3 and 9.3 s. The manual had promised five for each.
- A `peek` on a rebooted peer whose disk then filled had no answer after 15 s. Its wait of 12 s and the hold of 4 s may add up.

# Spread: peers that fail together

**The problem.** In `blackout` a provider with 30% of the peers goes dark, and 983 of 10,000 cells froze. One invited person with 30 unaltered
peers among five friends came to have the majority of all 17 cells. Both are one mistake: the nine seats were drawn as if peers failed independently.
[docs/ARCHITECTURE.md](../docs/ARCHITECTURE.md#placement) has the rule that we built.

## Quotas, not the greatest diversity

CockroachDB prefers the most diverse candidate. With five providers that gives each about two seats, so the one with a tenth of the peers would
carry twice its share for no gain: a group survives three of nine as well as two. We score only the *excess* over a quota, and let load decide among
the rest. We did not build the other.

`blackout` in `sim` at 600 peers, seed 1, with QUIC modelled. The first two rows are from the two minutes before the outage, as means over steps of 10 s.

| | at random (`0bce6ea`) | spread (`3507b71`) |
| --- | --- | --- |
| `seen_ms` p50 / p99 | 130 / 179 | 130 / 180 |
| replicas a peer, p50 / p99 | 49 / 62 | 47 / 90 |
| cells frozen, of 3,000 | 502 | **0** |
| `repair_s.p99` | never | 102 |
| `copied_per_lost_byte`, whole run | 0.74, as frozen cells copy nothing | 1.10 |

So spreading costs nothing in `seen_ms` here, where providers overlap on the map. If they were continents, every commit would cross an ocean.
In ordinary churn it costs 1% in bytes: 1.01 for each byte lost, over an hour at 80 peers, in which no group was ever seen over a quota (`3507b71`). After an outage it costs 10%, since a
group in danger takes whoever has room, and swaps later. **The cost that we had not foreseen is balance.** A neighbourhood with few peers of the small providers
gives them a seat in every group, and the fullest peers hold half as much again.

In `live` it has run only at 100 peers, with cells of 200 KB, for 150 s, in a debug build on a machine with four times more work than cores. No cell froze and no promise was broken, but the three lines on time were missed.

## The table

A real table is hundreds of kilobytes, and an invite must fit in a chat message. So the world names only its hash, and a newcomer asks a contact. It is by
blocks, not by every prefix, and leaves out providers with one block. **It has never met real routing data:** we had none at hand, so its limit of 512 KB rests on a guess.

## Withholding votes, not seats

To keep a branch in the minority a group can refuse its peers, or admit them without a vote. Refusing leaves three copies, and when an outsider
comes or goes, the group must copy before it can grow. With learners there are always nine copies, some of them near the key where lookups end, and a vote
moves in a round trip. It also keeps the two rules apart: recruiting only prefers, and the votes enforce.

The order of steps matters. Shedding two dead friends from five and four gives the guest four of seven. Demoting first every time leaves no slack: with three dead of nine, each change would need every living
voter. So the branch loses a vote first only when it has half already.

## Who can bear the seats

Seen from one neighbourhood, a guest among five friends looks exactly like a public world with two peers who came by other invites: 32 peers, two of them outsiders. In the first, three voters are right.
In the second they would be reckless, since strangers leave without notice. Only the size of the world tells them apart. Outsiders who sit in every group hold N/9 times
the mean peer's seats, and the night asks ten times, so we stop at 90 peers. **A guest with more peers than that gets its majorities,** and `status` warns.

Two branches with nobody outside both cannot both be minorities. Age would be the best tie-break, but a lineage has no dates, so we go by size.

## A busy peer of a scarce provider

Once invites and branches were in, `providers::after_an_hour_of_churn...` failed: at its fourth minute one group of 160 had four voters of one provider. Waiting for candidates that answered late changed nothing.
A trace showed swaps 12 to 20 s after a repair, nearly all to one peer: it had been too busy when the groups needed it, so they took another and swapped later. A group that is only one short now waits
up to seven seconds for such a peer. What that costs the night has not been measured.

## Wrong guesses

- **That 32 candidates are everybody in a world of 35.** A friend who was among the two farthest from a cell's key was never recruited. Outsiders are now looked for in the whole table.
- **That a dead voter should be replaced before it is shed,** as it is in any small group. When the guest quit, a coordinator noticed one of its peers first, and promoted another that was just as
  dead: two of four, and 2 of 34 cells froze. Where votes are withheld, the lost are now shed first.
- **That five friends make five and four.** If a friend invited the guest, they are one branch, and four outsiders allow seven voters.

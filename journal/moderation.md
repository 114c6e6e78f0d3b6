# Moderation on a public link

## The problem

[Bans](bans.md) and moderators worked, but a banned player came back with a new key in seconds. One client saved 6,289 chat lines in five seconds.
Nobody could mute, report or remove anything, and a lost or stolen founder's key was final. The options below were weighed by reasoning. Only the chosen ones were built.

## Probation and approval

| where a link's terms are | why not |
| --- | --- |
| In its permit, enforced by its cell | Each guest knows the link's whole key, and signs more keys without the cell. |
| In a moderator's ruling on the link | A peer that lacks the ruling lets anybody in. And a guest can backdate itself, so nobody can say who is new. |
| **In the purpose under which the maker signs the invite's key** | Chosen. It is in every lineage and changes no format. A screened link costs one or two more signature checks, once for each lineage. |

An approval is one more ruling in the pages of bans. A peer that lacks one asks its holder for the page, which costs a round trip.
Being unapproved is not being out: a coordinator that is behind must evict nobody. And a peer that is not in yet takes others on their lineages, or in a world of none but the approved it could find no cell.
Approval is not inherited, since one patient guest could then invite any number of keys. Probation has no clock, since only the guest could date its start. `approve --waited` stands in.

## Who is a moderator

The list was a message of its own. A replica cannot judge an erasure by that, since it differs between peers. Orders already reach each cell's log at one place, so the list moved into the charter, and the message went.

## Erasing

An ordinary action would need the moderator's avatar on the island, and a new avatar has wind for 12 of 448 leagues. So it is a command of its own, signed for one cell.
The rules never read a chunk. A list of struck entries would leave the text on nine disks, and a rewritten page would let a moderator forge entries. So the action carries the old page, up to 82 KB.

## Reports

Letters to moderators fail at a mailbox's 32 friends. Direct delivery needs both online, and a lookup for each moderator from each newcomer. So one cell keeps an inbox.
It is the founder's home, to which guests of her link have a connection already. It follows the old checkpoint, so a cell without one is stored as before.

## The recovery key

`World` would be the safe place for it, but that is fixed at founding, and in every invite. A signed naming can be forged later by a thief, with any date. So the first that is heard is final, which can mislead a newcomer.
The number of takeovers leads an order's rank, since a thief can use up every other count.

## Chat

The limit is in the cell and not the avatar, or stepping over a border and back would reset it. It begins with rules 18.
A sandbox waives it: the lab, the audit and the comparison with etcd run in sandboxes, and the audit and the overload stories flood with chat on purpose. With the limit they would test nothing.

## Measured

One run of 23 processes on loopback, in the dev profile on a busy machine.

| | |
| --- | --- |
| Chat lines saved in 5 s | 10 of 2,590 |
| 16 newcomers listed; all playing after `approve` | 1.0 s; 3.1 s |
| Erasing an entry of 5 bytes; one from a sealed page of 82 KB | 52 ms; 101 ms |
| A report; an inbox of 81 reports | 18 ms; 14 ms |
| Approving 16; 3,000 | 19 ms; 63 ms |
| Banning 99,000; until one other peer had all | 1.6 s; 89 s |
| Taking over with 99,000 bans to sign anew | 0.22 s |

Approving 4,096 at once hung for 13 s, since the request was over the socket's limit. Both clients now send 3,000 at a time.

## Left open

- Nothing of this has run in a large world, and the swarm draws none of it: the judge knows neither of bans nor of erased entries.
- Writing, painting and renaming have no limit of their own.
- A hundred keys on probation can fill the inbox with reports, and 4,096 its list of newcomers.

# Layers in `peer`, and the field's words

**The problem.** `peer` had grown to 26,900 lines. Fifteen of its modules imported each other in one circle, `host/` had thirty files side by side,
`env/` held whatever two parts shared, and nine files sat just under the limit of 700 lines.
Many names were our own (petition, roster, pledges), so somebody who knew Raft had to learn them all first.

## The layout

Few things tied the circle. `message` imported four types from the modules that handle them, `backup` took two keys from `host` and `env`, and
seven files outside the `peer` module had an `impl Peer`. With those moved, the modules fall into one order, which ARCHITECTURE.md lists.

| | before | after |
| --- | --- | --- |
| top-level modules in a circle | 15 | 0 |
| longest file in `peer`, in lines | 700 | 550 |
| the restart rule in `group` | one file of 644 lines | three, of at most 246 |

| how to keep the order | for | against |
| --- | --- | --- |
| A crate for each layer | The compiler checks it. | All that is `pub(crate)` becomes public, and there would be a dozen more crates. Not built. |
| A test that searches the text | No dependency. | It must understand `super::super`, nested braces and `crate::Peer`. Not built. |
| **A test that parses with `syn`** | It sees all of those, in under a second. `syn` is built anyway. | It sees paths, and so no call of a method that a later module adds to an earlier one's type. |

Inside one module, files may still import each other: `Host` and `Player` are each one type, with methods spread by subject.

## The words

Older entries of this journal use the words on the left, and the paths of their day.

| was | is | was | is |
| --- | --- | --- | --- |
| roster | configuration | petition, word | `CellRequest`, `CellMessage` |
| image | `LogSnapshot` | knock, welcome | session request, session reply |
| pledges, annals | hard state, epoch history | passport, badge | session record, fencing token |
| trial, canvass (in `group`) | pre-vote, `RequestVote` | keeper, canvass (in `peer`) | membership controller, candidate poll |
| life | incarnation | heir, hail | standby, coordinator probe |
| glimpse, skim | stale read, deferred apply | tap, mirror | subscribe, replicated view |
| errand, beget | outbox item, create | `Chain`, `Anchor` (in `group`) | `LogHash`, `LogAnchor` |

*Seat*, *lineage* and *mark* stay, since the user docs or the client protocol show them. A seat is also not quite a member: it is kept before there is one.
The plain `Snapshot` and `Request` were taken, by backups and by the client protocol.

**What failed.** One map from word to word would not do. *Canvass*, *heir*, *errand*, *trial* and *word* each had two meanings, and the lab's `Roster` is a list
of players, so each rule was limited to some folders. In comments *knock*, *tap* and *welcome* were also verbs, and those sentences had to be rewritten one by one.

## How we know that nothing changed

The encoding is by position, so names are in no stored or signed byte. The danger was a renamed variable that shadows another of the same type.
Eight simulated runs had the same digest before and after: `evening`, `mayhem` and `festival` with 40 peers for 90 s, and the scenarios of swarm seeds
1, 2, 1000000001, 1000000002 and 2000000001.

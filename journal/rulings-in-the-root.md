# A ruling is confirmed once the root holds it

**Problem.** `ban` answered once its signer's disk had the page. A page that only absent peers held [ended with its signer's office](bug-k12-rulings-lapsed.md) (K12, 313), since it has the same bytes as one that a dismissed key signs later and dates back.
And `recovery use --stolen` voided the old key's approvals before their copies had spread.

| option | why not |
| --- | --- |
| A digest in a cell | It shows that a page is missing, and cannot give it. A dismissal would wait for a moderator who may never return. |
| The page at the signer's home | Nothing orders that log against the dismissal, which is in the root's. |
| The root refuses a dismissal unless the founder has seen the signer's latest page | A moderator who keeps ruling could never be dismissed, and a takeover in a frozen world has no root to ask. |
| No effect until the root has it | A ban is wanted most when cells are in trouble. |
| **The page in the root, which the founder reads after the order** | Chosen. |

**Design.** The signer files its pages and expulsions with the root, and answers its client when they are committed (`peer/filing.rs`). The root takes a page only from a signer who is of the staff by its own last order, so after a dismissal its pages of that signer are final.
The founder notes the handover on disk before she offers the order, reads those pages after it, signs what she had missed, and files the copies. A takeover without the root does that when the root returns. The root's coordinator spreads whatever is committed.
The undo of a stolen key spares its approvals for as long as a peer still heeds that key's pages as outgoing.

**Cost.** One commit at the root for each command, and up to 770 KB of its checkpoint. With the root frozen, a command takes 8 s and fails, though the ruling holds.
At first `expel` failed too. That broke every story of expelling while cells are silent, which the manual promises, so its answer has a flag instead. An expulsion ends with nobody's office.

**Left.** The root keeps 32,000 rulings. Older ones are fetched from peers, as before. An heir does not finish a handover that the last founder had begun and not finished, which takes a second or two while the root answers.

**Tests.** In `dismissals::`, from `a_ban_that_only_absent_peers_hold_…` to `an_heir_who_could_fetch_none_…`. The swarm no longer excuses a confirmed ban or approval that ends with a dismissal or a takeover.

# A takeover brings no terms of its own

**Problem.** An order is whole, and a takeover outranks all that the old key signed. So a takeover was the heir's own copy of the terms, however old, laid over the world ([1321, 1325](bug-1321-1325-takeover-undoes-orders.md)).
A peer behind a partition cannot tell a frozen root from one that goes on without it, and a takeover must work in a frozen world. So no check before signing can help.

| option | result |
| --- | --- |
| Refuse a takeover without the root | A thief who has frozen the root could never be replaced. |
| The heir signs the missed terms again once it meets them | They are undone in between, and for good if the heir has gone. Seconds of lower rules strand an avatar. |
| Keep the takeover as a second record beside the order | Cells, backups, successors and followers would each have to carry both. |
| **Let the takeover ride on whichever order is latest** | Chosen. The recovery key's signature never covered the terms, so anybody can move it. |

**Design.** `Order::joined` takes the later terms and the later takeover of two orders. Peers, coordinators and backups all join, and a cell refuses an order whose terms are earlier than its own.
A pending takeover ranks above all of the old key, so a root that has heard of it commits none of that key's orders. The heir's peer then signs the root's terms, which *settles* it. That needs no stored intent, since the pending order is the intent.
The two new variants are appended to what were `Option`s, so stored orders and logged ranks keep their bytes, signatures and order.

**A thief who goes on signing.** Anybody can join, and so can a thief. So a peer that holds a pending takeover takes later terms of the old key only from the root.
The exception is a release whose rules this program has, since the root takes a release last.

**A thief's made-up rules** keep everybody out of play, so `--stolen` must still call them off. It does so only if the root answers, has not taken them up, and this program and most peers in reach lack them.
Should that guess be wrong, no coordinator proposes lower rules to its cell. That needs no change in how an entry is applied.

**Cost.** A takeover is two entries of the root, and a pending order has 100 bytes more. Deputies wait until it is settled. Made-up rules last while the root is frozen, where a takeover used to end them at once.

**Left,** all by reading:

- A peer that takes an altered thief's order before it hears of the takeover keeps it until the settlement. If that peer coordinates the root, the order stays.
- A release is confirmed before the root has it. If its signer is cut off at that moment, and a takeover is settled meanwhile, it must be ordered again.
- A release that is signed elsewhere and sent by `publish` replaces the terms whole, as its signer wrote them.
- An heir that has missed another takeover is outranked, and must use the key again.

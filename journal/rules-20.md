# Moving every world to rules 20

**Problem.** Four rows of the known issues began "under rules 18", or needed a peer of an earlier release. Their mends were in rules 19, which a world got only if its founder ran `patch --release`.
The wire is cut in this release, so no old program has to be waited for, and the base can move.

## What had to stay

A majority signs each checkpoint's hash, so an old log must come to the same bytes. Two things in applying it read `Game::base`:

- `Upgrade` counted only up to the base. It is now `OldUpgrade`, and stops at `Game::first_base`.
- A traveller names its source's rules, with 0 for the base. With the base at 20, one from a world with an order of rules 18 would have named 18. That too now counts from the first base.

## Options

| | why not, or why |
| --- | --- |
| Reuse `Upgrade`, one version an entry | A cell of rules 17 would apply two entries of play under old rules. An order in the same entry would set its tables under rules 18, which is bug 429. |
| Derive a cell's rules from the game's state | It needs no field, but the next move of the base would change what logs of rules 20 replay to. |
| **`Rebase`, and the version in the state** | One command at the head of the entry, before any order. It costs a few bytes in each checkpoint, and one in each traveller. |

Travellers need nothing new. One from a cell that has moved names rules 20, and its destination reserves with an entry, which moves that too.

A birth needs no new command. The parent notes its own base when it applies `CreateChild`, and says it in `Wake`. A birth that an earlier release committed has no note, and some of its founders may have woken already. So the rest still make a cell of rules 17.

## The four checks

| bug | was checked by | is now |
| --- | --- | --- |
| 304 | the signer, and the root's coordinator | `Switch` names the order that it was signed on, and changes nothing on top of another. A published patch goes through the root too. |
| 324 | the coordinator | The mailbox refuses, since every cell is under rules 20 before it takes a letter. |
| 357 | the signer, who left room | The limit does not count the recovery key or the counters, so a takeover adds nothing to it. That also frees a world whose order is full already. |
| 429 | the signer | A patch keeps what is finished, since `Rebase` comes before it. Driftmoor's `check_tables` is gone. |

**On real processes,** three peers each of `aef3d4e`, `1e4cb48e` and `24302c33`, the last two with and without a patch, were killed and started again with this program. In one run of each, every cell that was entered
was under rules 20 with its chat and its patch, also one that had slept and one that nobody had entered. No order was added, and no alarm raised.

**Left.** Two orders that 0.1.0 signed on the same one, and confirmed before the update, are still rivals, and the higher holds. A coordinator that is altered can leave `Rebase` out, and so keep its cell under old rules while it coordinates.

**Legacy.** `rules/src/legacy` has the earlier ids, the version from which each change holds, and the layout of rules 17. The comparisons with those versions stay where the rules are: each is one condition, and a copy of the rules for each version would be far longer.

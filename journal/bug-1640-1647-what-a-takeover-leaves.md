# 1640 to 1647. What a takeover revives, and what it leaves

**Found by** a tester (a model), on real peers. Each showed in two runs of two, and not in its control. The causes are read, not traced.
All are open. f4146539 has all but 1643, whose command it refuses. `stolen_keys::` has expected failures for 1641, 1642 and 1646. Those of 1642 and 1646 show it with five seconds between the undo and the takeover, and not with thirty. Why was not traced.

| bug | how it shows | cause |
| --- | --- | --- |
| 1646 | Ann bans Cy, Mo lifts that, and Ann runs `dismiss Mo --undo`. Mo uses the recovery key, and the ban ends. | `undo_of` exempts the founder, and the signer's void pages are still held. An heir withdraws only its marks, and not its undone rulings. |
| 1642 | The same with Mo's ban, which returns. So does a thief's, once the key's owner takes over again. | The same. |
| 1647 | A thief's ban is undone by `--stolen`. A laptop that is cut off takes over plainly, and is outranked. The ban returns when it takes over again, or at once if it is a moderator. | The outranked heir keeps the copies that `rulings_in_place_of` signed. `withdraw_marks` takes back only marks and their bans. |
| 1640 | Cell 0 is frozen. A moderator takes over, and is replaced with `--stolen` while that is pending. She stays a moderator. A repeat says, falsely, "you have taken over without --stolen". | `moderators_in_office` removes only the settled founder, and `with_pending` overwrites the pending one. |
| 1641 | The heir appoints the first key, and then declares it stolen. It stays a moderator. | Nothing removes the first key when `is_first_key_stolen` is set. |
| 1644 | A deputy takes over and is replaced. She can still patch. | [1580's mend](bug-1580-1581-1583-1586-stolen-keys.md) filters the moderators, and not the deputies. |
| 1643 | A waiting newcomer's erased name returns at its approval. | Inferred: the avatar keeps the erasure, and there is none yet. |

This is the third round of finds in takeovers, and each mend has left a further case. The first three have one root: whether a ruling counts depends on its signer's office *now*.
A rule that an undo binds whatever office its target later holds would end 1642 and 1646 together.

**Lead.** Once, on earlier code, a player showed as banned just after a takeover, though no ban of it was listed.

# 1580, 1581, 1583, 1586. What "stolen" meant depended on a peer's past

**Found by** a tester (a model), on real processes. The last three came with the fix of [1333](bug-1333-stolen-second-founder.md).

**How it showed.**

- 1580: a stolen founder who had been a moderator stayed one, so no ban touched it.
- 1581: `dismiss --undo` of a stolen key had its guests banned, but only after a restart.
- 1583: a stolen key that was the founder again said "Expelled" to no effect. After a restart its thief's expulsions returned.
- 1586: an outranked `--stolen` came into force with its heir's next takeover, against a key that was not stolen.

**Cause.** The marks, and the signers whose expulsions are void, were two sets in memory that only grew. A restart built them from rulings that had since been replaced.

**Fix.** `lineages/bans/stolen.rs` derives the stolen keys from the staff and the rulings, and the expulsions follow it both ways. Only the order speaks of the first key.
A later undo of a stolen key keeps its mark. An heir withdraws its own marks that the founder does not share, with their bans. A replaced founder is no longer a moderator.

**Cost.** A stolen key can never expel again, and is told so. Counting only its later expulsions would trust dates that a thief can choose. It can still ban, once it is of the staff.

**Tests.** `stolen_keys::`, one story for each.

**Left,** by reading. An outranked heir that is a moderator keeps its ban of the wrong key in force, until that is lifted or it takes over again. An heir can withdraw only those of its marks that it still holds.

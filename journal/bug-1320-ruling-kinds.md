# 1320. A ban of a made-up key was taken for an undo or an approval

**Found by** a tester (a model), on real processes.

**How it showed.** A newcomer reported two keys that nobody has. Banning them voided a moderator's bans, and approved of the newcomer.

**Cause.** Bans, approvals, undos and reaches shared one table of names, which were different bytes of a key. Whoever makes a key up chooses all of them.

**Fix.** A ruling has a kind, told by the least values of its `until`, and a signer has one ruling of each kind on a key (`RulingKind`). Stored rulings that ban nobody are *unmarked*, and are read under their old names.
Nothing new is signed unmarked but the tally and the copies that a founder adopts. A stored ban under such a name counts only as a ban.

**Cost.** None in bytes. Each reading looks under two names.

**Tests.** `bans::legacy::tests::`, and the random histories of `lineages/histories.rs`.

**Weighed.** Hashing the new names fails, since a made-up key can begin with the hash. Checking only `until` when reading fails, since a lift looks like an approval, and a ban would push its signer's approval out of the table.

# 181. Direction marks were saved in chat, and labels were not filtered

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** U+200F and U+061C were saved in chat, and `invites --json` passed on a label's U+202E.

**Cause.** `wire::printable` knew the overrides and isolates, but not the three marks. No rule looks at a label, or at the name of an applicant or an absent friend.

**Fix.** The marks are unprintable too, and the peer filters those labels and names before any client sees them.

**Test.** `invitations::a_label_is_listed_without_direction_characters`, and the rules' test of chat in `making.rs`.

**Cost.** A change of the rules. Text that mixes directions cannot use the marks.

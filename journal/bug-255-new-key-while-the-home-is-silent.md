# 255. An expelled only guest's new key played while the maker's home was silent

**Found by** a reader of the documents. The fix of bug 179 had left it.

**How it showed.** A maker who was online alone expelled the only guest of an invite. A new key that the guest had signed was admitted until the maker's home cell answered.

**Cause.** Only the cell's answer could show that there was no other guest.

**Fix.** So can the signer's own replica of it, however old: an invite for one use, or one that is withdrawn, gets no more guests. The whole invite is then expelled at once.

**Test.** `expulsions::the_only_guest_of_an_invite_that_admits_no_more_goes_with_its_branch_while_the_makers_home_is_silent`.

**Cost.** None.

**An invite that is still open.** [No design can tell a new key from a fellow guest](unavoidable.md#a-new-key-or-a-fellow-guest) there. But only an expulsion's being final had forced the guess to favour the new key.

| option | a new key | a fellow whom the signer has missed |
| --- | --- | --- |
| Expel only the guest, as before | Plays until the cell answers | Plays |
| Expel the invite | Is refused | Is out for good, as in [bug 232](bug-232-review-expels-a-fellow-guest.md) |
| Always suspend the invite | Is refused | Waits, and so do all who came by a public link while the signer was away |
| **Suspend it if the signer's replica has grown in this run, and has no other guest** | Is refused | Waits, if it came after the signer lost touch |

A suspension is an expulsion that the signer's review replaces, with one of the invite or of the guest alone. Either outranks it in any order, so the set still merges without clocks.
A suspended fellow is told that it waits for the cell, and its votes count, as those of the expelled do.

**Tests.** In `expulsions::`, `so_does_that_of_an_open_one` and `one_who_came_while_the_signer_was_cut_off_…`.

**Cost.** Such a fellow waits until the signer and the cell are online together, or takes another invite.

**What is left.** A signer that does not host the cell, or has had no entry of it since it started. A new key then plays until the cell answers, and `expel` says that the invite goes only then.

# 255. An expelled only guest's new key played while the maker's home was silent (open for open invites)

**Found by** a reader of the documents. The fix of bug 179 had left it.

**How it showed.** A maker who was online alone expelled the only guest of an invite. A new key that the guest had signed was admitted until the maker's home cell answered.

**Cause.** Only the cell's answer could show that there was no other guest.

**Fix.** So can the signer's own replica of it, however old: an invite for one use, or one that is withdrawn, gets no more guests. The whole invite is then expelled at once.

**Test.** `expulsions::the_only_guest_of_an_invite_that_admits_no_more_goes_with_its_branch_while_the_makers_home_is_silent`.

**Cost.** None.

**What is left.** An invite that is still open, where [no design can tell a new key from a fellow guest](unavoidable.md#a-new-key-or-a-fellow-guest), and a signer who does not host the cell, and so does not know the invite's terms.
`expulsions::so_does_that_of_an_open_one` is expected to fail.

# K67 and K108. The expelled come back

**Found by** reviews of expulsion. **Not mended,** and no code was tried.

**What no design with open membership can prevent.** Whoever has the text of an open invite can come by it with a new key, and looks like any newcomer.
And if the expelled are half of a group, the rest are no majority, so they can commit no replacement.

**Not covered.**

- That a guest signs new keys by itself, without limit and after a withdrawal. That is only because each guest gets the invite's whole key. If a majority of the home cell signed each guest's link, a fellow would have such a link and
  a self-made key would not. That would end K108 too, but for keys that were admitted before the expulsion. It needs a new kind of link in every lineage, and a way to check former voters' signatures years later.
- That a peer cannot tell such a key from [a fellow guest whom it has missed](unavoidable.md#a-new-key-or-a-fellow-guest) while the home cell is silent, which is K108. It has the same cause.
- That a newcomer serves banned keys for a minute or two. It could fetch the bans before it serves anybody.

**Test.** `unguarded::an_expelled_guest_of_a_shared_invite_cannot_sign_itself_a_new_key` is expected to fail. It shows the first of those.

**K108 was read again, and not tried.** No change was found that is smaller than the new kind of link.

# 345. Guests whose approval was undone kept their seats

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** After `dismiss --undo`, cells that only they hosted were out of reach.

**Cause.** They left the routing tables, but were not unfit, since an approval may only be unknown to the one who judges.

**Fix.** A peer without its own approval is unfit, and hands over. Its fellow members ask it five times for one, and then replace it as they do the banned.

**Cost.** An approved member that is silent for five seconds can lose a seat under a coordinator that has yet to fetch its approval. Until a cell is handed on, `overview` still lacks it.

**Test.** `dismissals::guests_whose_approval_is_undone_hand_their_cells_on`, with 5 guests and with 22. Its first form failed before. The tester's script holds.

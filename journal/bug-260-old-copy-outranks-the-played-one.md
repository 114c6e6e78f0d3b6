# 260. After a partial loss, a stall or a moved key swapped the played avatar for an old copy, or made an empty one

**Found by** two testers of bugs [236](bug-236-avatar-nowhere-after-a-partial-loss.md) and [248](bug-248-home-ahead-of-its-avatar.md), on real processes.

**How it showed.** A cell had given up Ann's departure, and she played the copy that it had. When that cell stalled for 12 s, or her key was moved, she was in the other copy, without what she had gathered since,
or was told `playing_elsewhere`. A player with one copy, who had sailed by way of his home, got a second, empty avatar.

**Cause.** Crossings from before and after the loss were compared as if of one history. The home had heard of more than the played copy had made, so it took no notice of that copy, and led away from it.

**Fix.** The count has an era in its upper bits (`cell/dating.rs`).
- A player who has heard of a loss says so with each knock. The cell then dates the avatar with its own era, or the latest that the player's peer hosts or knows its home to be in, and tells the home. That copy outranks all from before.
- Such a knock also says how many crossings the player knows of. A copy with fewer, at the home or where the avatar is bound, is not entered or dated, and fences nobody.
- Only the player's own knock dates an avatar. Where nobody has heard of a loss, no packet and no entry differs by a byte.

**Tests.** `partial_losses::played_since::`, all but those of backups, and `partial_losses::undated::a_player_who_has_not_heard_of_the_loss_plays_on_after_a_stall` (gone since `ef464858`).

**Cost.** After a loss: one entry and one word to the home for each player, about 15 bytes in a knock, and 8 more in each count. One more kind of command.

**What is left.** In three cases a player can still be put in the old copy, and then does not see what he has saved since. Nothing is erased: he has it again when he sails to where he left it.
Each is an expected failure in `partial_losses::undated::`.
- **He has not heard of the loss.** His home went back, his own cell did not, and his peer hosts none that did. He is dated once his peer hears from his home, as in a stall. Until then the home names the old copy
  (`so_he_does_if_his_key_is_moved` (gone since `ef464858`), `so_he_does_if_his_cell_stalls_as_he_restarts` (gone since `ef464858`)). A home cannot tell him, since it has forgotten where he went, so every player in every world would have to ask from time to time.
  A restart could insist on the cell that it remembers, but that may have been given up, and never answer.
- **Two folders with one key** each remember another copy. Each enters and dates its own, and the one that has sailed further then counts (`a_second_folder_…`).
  To rule that out, a start would have to wait for the home.
- **A false, far later era,** in which somebody has got his peer to host a cell or to believe his home, dates the avatar. A true loss then dates it no further (`an_avatar_that_was_dated_with_a_false_era_…`, which plants that
  era in the peer). A bound by the date would stop honest players with wrong clocks from being dated.

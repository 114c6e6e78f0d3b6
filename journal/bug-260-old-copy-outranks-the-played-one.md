# 260. After a partial loss, a stall or a moved key swapped the played avatar for an old copy, or made an empty one

**Found by** two testers of bugs [236](bug-236-avatar-nowhere-after-a-partial-loss.md) and [248](bug-248-home-ahead-of-its-avatar.md), on real processes.

**How it showed.** A cell had given up Ann's departure, and she played the copy that it had. When that cell stalled for 12 s, or her key was moved, she was in the other copy, without what she had gathered since,
or was told `playing_elsewhere`. A player with one copy, who had sailed by way of his home, got a second, empty avatar.

**Cause.** Crossings from before and after the loss were compared as if of one history. The home had heard of more than the played copy had made, so it took no notice of that copy, and led away from it.

**Fix.** The count has an era in its upper bits (`cell/dating.rs`).
- A player who has heard of a loss says so with each knock. The cell then dates the avatar with its own era, or the latest that the player's peer hosts, and tells the home. That copy outranks all from before.
- Such a knock also says how many crossings the player knows of. A copy with fewer, at the home or where the avatar is bound, is not entered or dated, and fences nobody.
- Only the player's own knock dates an avatar. Where nobody has heard of a loss, no packet and no entry differs by a byte.

**Tests.** `partial_losses::played_since::`, all but the two of backups.

**Cost.** After a loss: one entry and one word to the home for each player, about 15 bytes in a knock, and 8 more in each count. One more kind of command.

**What is left.** Two folders with one key, each of which remembers another copy, date both, and the one that has sailed further then counts. A player whose peer hosts no cell that went back, and whose own cell did not, is not dated
until he hears of the loss in a cell that he is in. If his home went back, it names the old copy until he next sails.
Whoever gets a peer to host a cell in a false, far later era has its avatar dated with that. It stays where it is, with all that it has, but a true loss then dates it no further.

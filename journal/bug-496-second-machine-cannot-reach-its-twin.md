# 496. A second machine never got into a cell that its twin coordinated

**Found by** `players::an_exported_key_carries_on_…`, which hung in five of 117 runs when looped. Both machines ran with one key, the first coordinated the avatar's cell, and the second had only a stale view for 90 s.

**Cause.** What a peer sends to its own key never leaves it, so the new login never reached the coordinator. Nor does a player complain of its own peer.
The second machine got in only if its calls happened to make a majority think at once that the first had restarted.

**Fix.** A follower that is asked the way to its cell by the coordinator's own key, while the link says that this key may run twice, stops backing the coordinator, unless the group needs it.
No message is new, so it also serves a second machine of the last release. A key can thus depose only itself.

**Cost.** One election. For half an hour those followers hand that key no cell.

**Test.** `twins::a_second_machine_gets_into_a_cell_that_the_first_coordinates`. Of 22 worlds of three to nine peers that were read, eleven shut the second machine out for 90 s without the fix. With it none of 24 did, and the longest wait was 12 s in all.

**Left.** A cell that needs the first machine's vote, as among two friends, is still out of the second's reach until the first quits. That is [433](bug-433-second-machine-freezes-cells.md).

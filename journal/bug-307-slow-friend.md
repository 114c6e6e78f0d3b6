# 307. `refound` gave up on a friend with a home line

**Found by** a tester, which is a model, on the real program.

**How it showed.** A friend with 10 Mbit/s was online throughout, and the successor lacked half or all of his 384 writings. The report said so only once it was founded.

**Cause.** A host passes over questions while a second of copying is queued. The collector asked for whole cells, gave each question 12 s, never asked again, and went on with what it had.

**Fix.** Everything is fetched in pieces of 16 kB (`node/src/backup/friend.rs`), each asked for until it comes. Only 30 s without any answer ends that. A collection is whole, or names each friend who fell short and the cells concerned.
A partial one stops the command before the folder is touched, unless `--partial` is given. That is not `--anyway`, so agreeing to one loss does not agree to a rival.

**A failed attempt.** At first everybody whom the peer took for online had to give all. Five tests then failed: a running peer still takes a friend for online who was killed seconds before. Now a friend is in reach if it says within 8 s that it lacks a chunk which nobody has. Every release answers that at once, on a full line too. Nor does a peer count whose ban arrives during the collecting.

**Tests.** `collections::a_key_and_a_backup_take_all_that_a_friend_on_a_home_line_has_played_since` and `a_friend_who_stops_half_way_is_named_and_nothing_is_founded`.

**Cost.** One more kind of message, `CopyTalk::CollectPart`. A friend who has just vanished costs 8 s, and one of an earlier release 12 s. There is no total limit, so a very slow friend holds the command until it is interrupted.

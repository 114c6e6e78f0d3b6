# 421. `follow` did not say that letters were lost

**Found by** a tester, which is a model, on the real program.

**How it showed.** A follower whose replica had three letters was told that the successor lacked no event, and found none of them.

**Cause.** The news was compared by cells' versions, which letters and reports do not move.

**Fix.** The news also lists a digest of each letter, and the number of the last report. They are further keys in its map of avatars. A new field would not do: the news is signed whole, and released peers encode it again to check and to store it. News without the list is described as not saying.

**Test.** `a_follower_is_told_of_the_letters_and_reports_that_a_successor_lacks`, in `node/tests/processes/losses.rs`.

**Cost.** About 11 bytes of news for each letter, within the limit that avatars had. Members can learn how many letters and reports there are. Uses of invites are not compared.

## Left

What only a follower holds is not brought. The founder could not know of it, and by the time he follows, the successor has saved play of its own on the older state.
Both may have used one item, and then his events cannot be added without undoing something that was saved.

Letters and lines conflict with nothing, but each was signed for the old world, and a mailbox keeps no signatures. Once those entries have left his log, the successor would have to take one member's word for what others wrote.
His peer could sign his own anew, which is not built. He can write them again, or found another successor from `ancestors/`. `losses::a_follower_brings_what_only_he_holds` is the expected failure.

That is now the rule, and no known issue: a successor is one cut. The expected failure became `losses::what_only_a_follower_holds_is_shown_to_him_and_stays_in_his_folder`.

# 421. `follow` did not say that letters were lost

**Found by** a tester, which is a model, on the real program.

**How it showed.** A follower whose replica had three letters was told that the successor lacked no event, and found none of them.

**Cause.** The news was compared by cells' versions, which letters and reports do not move.

**Fix.** The news also lists a digest of each letter, and the number of the last report. They are further keys in its map of avatars. A new field would not do: the news is signed whole, and released peers encode it again to check and to store it. News without the list is described as not saying.

**Test.** `a_follower_is_told_of_the_letters_and_reports_that_a_successor_lacks`, in `node/tests/processes/losses.rs`.

**Cost.** About 11 bytes of news for each letter, within the limit that avatars had. Members can learn how many letters and reports there are. Uses of invites are not compared.

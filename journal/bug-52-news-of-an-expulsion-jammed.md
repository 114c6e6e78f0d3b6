# 52. An expelled peer kept the news from a returning friend

**Found by** the review at `ac880b5`. It sent a false digest five times a second, and the friend never asked anybody else.

**Cause.** One timer for all senders decided when a digest was taken up.

**Fix.** What comparing costs is charged to the peer that it is done with, which must have shown a lineage.

**Test.** `expulsions::an_expelled_peer_cannot_keep_the_news_from_a_friend_who_was_offline`.

**Cost.** A peer that is behind fetches from several at once.

# 1345. `vouch` opened a disk that a friend had shown to be old

**Found by** a tester (a model). A friend contested a rolled-back lone voter, and his line dropped just then. `vouch` opened it.

**Cause.** He had shown a later incarnation. That was the one kind of evidence that stored no objector.

**Fix.** Whoever tells of a later incarnation that was confirmed is an objector, and so is whoever shows a later [serial](serials.md). An incarnation that was only begun makes none: that is what trying a backup leaves behind, and it must not lock the newest folder.

**Tests.** `lone_votes::whoever_tells_a_lone_voter_…`, and `serials::no_word_opens_it_once_that_friend_has_gone_…`.

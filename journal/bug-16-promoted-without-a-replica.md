# 16: a vote for a seat that was gone

**Found by** the review at `ac880b5`.

**How it showed.** A friend came back with an empty or damaged disk, or with its key on a new machine. A lone voter promoted it at once, and the
pair could never commit again. A goodbye likewise gave the only vote to a friend who had just fallen asleep.

**Cause.** `keeps_up` went by what the seat had acknowledged at any time in the epoch, and a lone voter commits a promotion by itself.

**Fix.** Every promotion begins with a roll call: an empty entry that is proposed after the promotion was chosen. It is logged only once that very seat has
acknowledged the entry, and is dropped if the seat is vacant, its peer stops answering, or two seconds pass (`group/src/change.rs`). A coordinator that is leaving
turns to another learner as soon as the first is overdue. If the learner vanishes just after its answer, the promotion is [undone](bug-20-late-removal.md).

**Tests.** `a_lone_voter_takes_back_a_vote_that_its_holder_never_acknowledged`, `a_learner_is_not_promoted_for_what_it_acknowledged_before_it_went`, `a_friend_who_returns_without_a_replica_gets_no_vote_for_it`,
`a_goodbye_gives_no_vote_to_a_friend_who_has_just_fallen_asleep`.

**Cost.** One more entry and round trip for a promotion. A learner that vanishes once it has acknowledged its promotion is waited for, as one of two voters.

# 130. A new invite was saved too late, or too early

**Found by** a reader of the fix of [44](bug-44-restart-undoes-an-expulsion.md), and shown by a developer.

**Seen.** A player who had been invited anew was killed within three seconds, lost the log, and was "expelled" again. Another lost the log and ran `join` with a
withdrawn invite. After that, `run` was refused too.

**Cause.** A peer with no log applies with the invite in its profile. A member put a new one there when a timer noticed that it had been used. Any other peer did so at once, good or not.

**Fix.** One rule for both (`node/src/new_invite.rs`): the profile takes a new invite when that has admitted the peer, and before the log says so. Until it is answered it lies in
`invite.new`, so that `run` goes on applying with it.

**Tests.** `invitations::a_player_who_is_invited_anew_stays_in_…`, `a_withdrawn_invite_does_not_replace_…` and `a_new_invite_that_has_had_no_answer_…`, on processes.

**Cost.** The event loop waits for the disk once. A second invite that was refused is not tried again after a restart, unless it is given again.

**Attacked.** A player who had yet to hear of its expulsion took itself for a member, and kept the new invite only in memory, so a restart before the news dropped it. To write down
every member's would bring back [bug 44](bug-44-restart-undoes-an-expulsion.md). So an invite now carries a Bloom filter of the expulsions that its maker knew of, and a member writes it down only if its own
lineage is in that. The file goes as soon as a peer's expulsions agree with its own, and those cover the filter. Without that last, a tester saw it dropped beside a friend who had not heard either (`and_though_the_first_friend_…`). `it_is_tried_again_though_the_player_has_yet_to_hear_of_its_expulsion` shows the one side,
and `a_spare_invite_that_was_given_while_nobody_was_online_does_not_undo_a_later_expulsion` the other.

An invite is one byte longer, or up to ten once somebody has been expelled. Among dozens of expulsions the filter takes many a spare invite for a pardon. That matters only if its holder
meets nobody between `join` and a later expulsion, and the invite is still open, with which `join` would have admitted it anyway.

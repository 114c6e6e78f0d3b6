# 130. A new invite was saved too late, or too early

**Found by** a reader of the fix of [44](bug-44-restart-undoes-an-expulsion.md), and shown by a developer.

**Seen.** A player who had been invited anew was killed within three seconds, lost the log, and was "expelled" again. Another lost the log and ran `join` with a
withdrawn invite. After that, `run` was refused too.

**Cause.** A peer with no log applies with the invite in its profile. A member put a new one there when a timer noticed that it had been used. Any other peer did so at once, good or not.

**Fix.** One rule for both (`node/src/new_invite.rs`): the profile takes a new invite when that has admitted the peer, and before the log says so. Until it is answered it lies in
`invite.new`, so that `run` goes on applying with it.

**Tests.** `invitations::a_player_who_is_invited_anew_stays_in_…`, `a_withdrawn_invite_does_not_replace_…` and `a_new_invite_that_has_had_no_answer_…`, on processes.

**Cost.** The event loop waits for the disk once. A second invite that was refused is not tried again after a restart, unless it is given again.

**Still open,** as a tester showed. A player who has yet to hear of its expulsion takes itself for a member, and keeps a new invite only in memory, so a restart before the news drops it. To write it down
would bring back [bug 44](bug-44-restart-undoes-an-expulsion.md), unless the invite were known to be later than the expulsion.
`invitations::it_is_tried_again_though_the_player_has_yet_to_hear_of_its_expulsion` is expected to fail.

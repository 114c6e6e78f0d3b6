# 319. A fenced peer still posted

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** An old machine posted `forget` while offline, after the new one had logged in. When its network came back, a confirmed letter was erased.

**Cause.** The only check was whether the peer had heard of the new login when it took the request.

**Fix.** Each copy of a post waits for a session reply that was asked for after it became due (`player/clearance.rs`). If the avatar's cell is frozen, a host's stale read, which now names the login, stands for that. A post names its login too, which the mailbox's coordinator checks if the avatar is in that cell.

**Cost.** A round trip and an entry in the avatar's cell for each post. Nothing is posted while no host of that cell is in reach.

**Test.** `two_machines::what_the_old_machine_posts_before_it_has_heard_erases_no_letter`.

**What is left.** A copy that was cleared before the new login may arrive after it. And a frozen cell's host may have missed the last login. Closing both takes a login in the mailbox's state, and so later rules.

Rules 19 do not have that. It would close the gap only if each login were also committed at home, and a frozen home would then stop a login. An attempt to show the first case, cutting the line at 30 moments after the post, lost no letter: `two_machines::nor_does_a_post_that_was_on_its_way_when_its_line_dropped`.

It does show if the network holds the post up for five seconds, in a world of fourteen, and the mailbox's coordinator hears nothing directly from the new machine: `nor_does_one_that_is_held_up_…`, an expected failure.
Among two, six or twelve it did not, presumably because that coordinator had closed the old machine's session by then.

A way to close it, not tried: the coordinator first tells the poster how much mail the mailbox has had. The poster then gets its clearance, and the post is taken only if none has come since. It would then be as if it had landed before the new login.

# 319. A fenced peer still posted

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** An old machine posted `forget` while offline, after the new one had logged in. When its network came back, a confirmed letter was erased.

**Cause.** The only check was whether the peer had heard of the new login when it took the request.

**Fix.** Each copy of a post waits for a session reply that was asked for after it became due (`player/clearance.rs`). If the avatar's cell is frozen, a host's stale read, which now names the login, stands for that. A post names its login too, which the mailbox's coordinator checks if the avatar is in that cell.

**Cost.** A round trip and an entry in the avatar's cell for each post. Nothing is posted while no host of that cell is in reach.

**Test.** `two_machines::what_the_old_machine_posts_before_it_has_heard_erases_no_letter`.

**What was left.** A copy that was cleared before the new login may arrive after it. And a frozen cell's host may have missed the last login. Closing both takes a login in the mailbox's state, and so later rules.

Rules 19 do not have that. It would close the gap only if each login were also committed at home, and a frozen home would then stop a login. An attempt to show the first case, cutting the line at 30 moments after the post, lost no letter: `two_machines::nor_does_a_post_that_was_on_its_way_when_its_line_dropped`.

It does show if the network holds the post up for five seconds, in a world of fourteen, and the mailbox's coordinator hears nothing directly from the new machine: `nor_does_one_that_is_held_up_…`.
Among two, six or twelve it did not, presumably because that coordinator had closed the old machine's session by then.

**The second fix** fences it where it is applied (`cell/postings.rs`). The mailbox's cell knows which run last posted in each thread, and gives each change of run a stamp. A post of another run counts only if it names that stamp,
which its peer must have learnt before its clearance. So nothing that it could undo has come between a moment when its login held and its landing.

**Weighed.** Committing each login at home would let a frozen home stop a login. A highest login for each sender misses a new machine that posts nothing, and a successor would have to reset it.
One stamp for a whole mailbox would make its writers take turns.

**Cost.** A second try for a run's first post in a thread, and for a post to oneself after a letter has come. Somebody who writes several times a second can keep such a post from landing until he stops.
A frozen cell's host may still have missed the last login.

**In one cell (601).** Only the coordinator compared a post's login with the avatar's, and by the state that it had applied. A login that was logged just before slipped through. The post now carries its login into the log, and every replica compares them:
`postings::tests::a_post_does_not_land_after_a_later_login_in_the_same_log`. [The rest](unavoidable.md#a-post-that-is-under-way-at-a-login) cannot be mended.

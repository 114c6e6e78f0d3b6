# Bug 122: after one high id, an outage locked a running client out

**Found by** a tester of the clients, on real processes. It came with the fix of bug 12.

**How it showed.** Every action of that client ended `id_taken`, until it was restarted.

**Cause.** Until its first welcome a peer does not know the avatar's last id, and called good ids taken. At each refusal the client leapt ahead, and so out of
reach.

**Fix.** Until then such an action is refused `not_in_play`.

**Test.** `requests::a_high_id_is_not_called_taken_before_the_avatar_has_been_found`.

**Cost.** None.

**Attacked.** A second tester showed that this was not enough: the refusal came at once, and a client that tried again used up 1.7 million ids in a minute.
It now waits for the welcome, or ten seconds.

# 457. `letters` and `act letter` failed against a running peer of the last release

**Found by** a tester (a model), on real processes. It came with the fix of 324.

**How it showed.** Both hung for 13 s, and said that the peer did not answer.

**Cause.** That peer cannot read `mailbox`, and its error has no tag.

**Fix.** On that error the Rust client asks for a `peek` instead.

**Cost.** Through such a peer every letter that is fetched counts as shown, as it does for that release's own commands.

**Test.** `older_peer::a_peer_that_does_not_know_the_mailbox_request_is_asked_for_a_peek`.

# 218. The Rust client gave an owner's word to the peer's next run

**Found by** a tester of the clients, as a lead, and shown by a developer.

**How it showed.** A `vouch` that a stopped peer had not answered was taken by the one that was started in its place within 15 s, whatever folder that had.

**Cause.** Every unanswered request is sent again on a new connection.

**Fix.** A `vouch` fails instead, and says why.

**Test.** `client_api::an_owners_word_is_not_passed_on_to_the_peers_next_run`.

**Cost.** None.

# K42. A peer that hosted nothing knew nobody after a crash

**Found by** [a test that hung](rare-failures.md). [The earlier fix](addresses.md#within-the-second) acted only under 32 contacts.

**How it showed.** Among 45 or 60 peers, all others restart on new ports, at once or in two halves. Three seconds later so does a player who hosts nothing. It stayed out of touch in all four variants that were run.

**Cause.** With 32 contacts or more, addresses were saved only every two minutes.

**Fix.** They are also saved as soon as a quarter of the open contacts have moved. To save each move would cost a large world constant writes.

**Failed attempt.** A first story, with moves in four batches, passed without the fix. Why was not traced.

**Cost.** One more write for each such quarter. A peer that is off while all others move still needs the DHT or a new invite.

**Tests.** `moves::so_does_one_that_has_many_contacts` fails without the fix. `moves::a_peer_that_is_killed_a_moment_after_…` is for the earlier fix, and was not run without that.

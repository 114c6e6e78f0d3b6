# Bug 37: an interrupted `new` left a world without cells

**Found by** the review at `ac880b5`.

**How it showed.** After a kill or a full disk, `new` said to use `run`, and `run` hosted nothing.

**Cause.** The profile, which says that a folder holds a world, was written before the log. `new --from` also rewrote `key` in place.

**Fix.** The profile waits as `profile.founding`, and is renamed once the first batch is durable, before the peer hears of that batch or any client is served. A start that finds only
`profile.founding` throws the log away, since nothing in it was acknowledged. A log with neither file is still refused. The key is written once, by a rename.

**Test.** `backups::a_founding_that_fails_leaves_no_world_and_can_be_repeated`.
The script that killed `new` between its profile and its log no longer finds that moment, since there is none. The test stops the founding there by other means.

**Cost.** One more sync at a founding.

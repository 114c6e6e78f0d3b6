# 200. A Great Beacon hastened the time before it stood

**Found by** a tester of the clients, as a lead, and shown by a developer.

**How it showed.** A windmill that had made three things had six the moment that a beacon was built, also on an abandoned homestead, where no more is to ripen. Taking a beacon down took ripe things away.

**Cause.** What is ripe is the time since the first was ripe, divided by the pace of the moment.

**Fix.** When the pace changes, that time is scaled with it (`View::keep_growth`, and its mirror in the TypeScript client).

**Test.** `homesteads::a_beacon_hastens_only_the_time_in_which_it_stands`, and a history with beacons for `web/test/mirror.test.ts`.

**Cost.** A change of the rules. A crop's time cannot go back before the island's first tick, so one who takes a beacon down on an island that is younger than the slower pace would have needed should harvest first.

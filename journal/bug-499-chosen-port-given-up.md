# 499. Play gave up a port that the founder had chosen

**Found by** a tester (a model), on real processes.

**How it showed.** Another program held the port of `--listen` as she pressed Play. Her peer took another for good, and her invite led nowhere.

**Cause.** The launcher guessed from a port's range that the peer had picked it.

**Fix.** A peer writes the ports that it picks to `ports-picked` in its folder, and only those give way. For any other, Play says that it is in use.

**Cost.** A folder of an earlier release has no such file, so its ports never give way, as in that release.

**Test.** "Play keeps a port that was chosen, and says that it is taken", in `web/test/settings.test.ts`.

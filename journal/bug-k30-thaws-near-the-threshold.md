# K30. Near 200 online, some cells thaw and others do not

**Found by** [a test of thaws](thaws-by-default.md). **Not mended,** and no code was tried.

A cell's voters lie near one key, so they share the error of their estimates. Any threshold on a local estimate has such a band, and a lower one only moves it.
A figure for the whole world would narrow it, but would come from the root, which may be among the frozen. A cell in the band that does not thaw still resumes with its majority, as in any smaller world.

**Test.** `thaws::in_a_world_that_is_only_just_large_…` shows it among 220 peers, and is expected to fail.

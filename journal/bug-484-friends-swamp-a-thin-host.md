# 484. Friends who came back stopped a host on a thin line

**Found by** a tester (a model), on real processes: seven rebooted friends on 10 Mbit/s, a host on 1 Mbit/s with 450 cells, and nothing saved for 220 s. **Mended only in part.**

**Cause.** As in [483](bug-483-friends-quit-together.md), turns went by the asker's line. And askers who are no longer members do not see each other's turns.

**Fix.** The thinnest line sets the pace, and no turn begins while a partner says that its own traffic waits 200 ms. With the first of those, the tester's script held once: nobody waited over 2 s.

**What is left.** In the simulator a friend still waits over 15 s to get into play. With only the first change, the host was offered about 150 KB a second, where its line carries 125.
Half of that was its own recruiting, which a question about an idle cell sets off outside any turn.

**Failed attempt.** An overrun coordinator was to answer such a question without being driven. The simulator then never finished, on three seeds of three. That was not traced, and was taken out.

**Test.** `many_cells::friends_who_come_back_to_a_host_on_a_thin_line_…` is an expected failure.

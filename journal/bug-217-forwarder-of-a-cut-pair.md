# 217. A forwarder quit under open leavers who could not reach the one who stayed

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** Five of six quit at once, four of whom reached the sixth only through the fifth. In 7 of 15 tries they left with votes, and cells stopped.

**Cause.** The fix of [bug 190](bug-190-forwarder-quits-too-soon.md) stayed only for hidden leavers.

**Fix.** It stays for any leaver that it has just forwarded for.

**Test.** `votes::so_does_a_forwarder_for_open_leavers_who_cannot_reach_the_one_who_stays`.

**Cost.** As in 190.

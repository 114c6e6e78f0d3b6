# The last friend to quit did not get the votes

**Found by** a tester (a model). Seven friends quit together, and the eighth 1.2 s later. She could not open the world alone.

**Cause.** Earlier leavers stayed only for somebody who was not leaving. She was still voting them out, at two round trips each.

**Fix.** A goodbye that overlaps others goes on while the groups keep changing: for eight round trips after the last change or the last new goodbye, and a second at least.

That was not enough. She left the moment she had committed the last demotion, before her disk showed it. So a leaver also stays until such a change is written.

**Cost.** Far friends who quit at the same moment wait those eight round trips in vain. The goodbye of eight took about 9 s at 370 ms.

**Tests.** `goodbyes::those_who_quit_first_…`, which failed before in 7 of its 9 cases.

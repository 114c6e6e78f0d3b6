# 1220, 1281, 1340, 1341, 1342. A rolled-back lone voter opened beside somebody who knew better

**Found by** testers (models), on real peers. Each time saved writings were lost, and their numbers given out again.

| | who knew better | cause |
| --- | --- | --- |
| 1220 | A friend who had restarted | He answered only from what this run had shown. |
| 1281 | One who had seen 300 islands | Harmless versions filled the answer, which was cut off at 256. |
| 1340 | One whose key was also open in a page | Answers were counted by key, and the page's came first. |
| 1341 | One without UDP | He called every ten seconds, and the poll lasted five. |
| 1342 | An open page | It was not asked, kept nothing to answer with, and an empty poll ended at once. |

**Fix.** [Serials](serials.md): one number for all cells, kept on disk and shown on meeting. A rebooted door gives callers a whole poll and more, and they call at least every two seconds.
A page now has an id of its own, and takes no part in a poll. For play from before serials, an answer also has what earlier runs showed, and versions come last in it.

**Cost.** See [serials](serials.md#cost).

**Tests.** `serials::` among the simulator's stories: a friend who has quit or lost power, one who has travelled, one without UDP, a page, a friend who comes late, and a sound disk through thirty power cuts.

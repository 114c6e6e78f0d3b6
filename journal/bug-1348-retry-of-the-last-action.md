# 1348. The retry of the last action was `unknown`

**Found by** a tester (a model), with no fault. After forty actions with higher ids, an action was saved, and its retry was `unknown`.

**Cause.** An avatar kept the outcomes of its forty *highest* ids, and the promise is of its *last* forty. The newest record was dropped as it was made.

| option | why not, or why |
| --- | --- |
| Keep the last forty | An id below a forgotten one is never applied. Forgetting one high id would lock out a client with lower ones. |
| Spare only the newest record | The same, one action later. |
| **Keep the last forty and the highest forty** | No id is forgotten sooner than it was. With rising ids the two are the same forty. |

The records are now in the order of their making, so the stored form is unchanged. It changes what a log comes to, so it is `Platform::Third`, which Driftmoor has from rules 21 on. Another game has it once its cells say so.

**Cost.** Up to eighty records travel with an avatar whose clients' ids are far apart: about 2 kB, where it was 1.

**Test.** `session::tests::each_of_the_last_actions_and_of_the_highest_ids_is_remembered_and_none_is_ever_new_again`.

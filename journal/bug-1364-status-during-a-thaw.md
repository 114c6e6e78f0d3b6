# 1364. `status` waited for voters who were online

**Found by** a tester (a model), in the record of a world of 120. Three voters had promised, the custodian froze, and three more came back. For 27 s the player was told to wait for those three.

**Cause.** The custodian's last report counted for 30 s, since it is asked for only every 12.

**Fix.** A report that awaits somebody who is online should change soon. So it is asked for every 3 s and counts for 8. Asking so often always would have a frozen crowd send its custodian four times as much.

**Test.** `thaws::while_the_custodian_is_frozen_nobody_is_told_to_wait_for_voters_who_are_online`.

# 368. `erase name` missed a traveller

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** It said "Erased" and the avatar kept its name, or it said that there was no avatar.

**Cause.** An erasure succeeds in a cell that the avatar has left, if a line there has its name. And a cell that a traveller had yet to reach ended the search.

**Fix.** The command and the page read the cell afterwards, and follow the avatar up to eight times. Only its home cell can say that there is none.

**A second bug.** In one run of the tester's script the moderator's peer then stopped answering for good. During a crossing two cells can name each other. A peer that coordinated both went round them without ever getting to the commit. Each step now waits 50 ms.

**Cost.** One audit, and those pauses.

**Tests.** On processes, `moderation::a_name_is_erased_though_…`. In the simulator, `moderation::an_avatar_is_found_…` and the one after it, which hangs without the pause.

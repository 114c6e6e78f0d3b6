# For 20 s after a small world was reopened, one crash froze it

**Found by** a tester (a model). Three of five came back and played for 12 s. One was killed, and the other two saved nothing.

**Cause.** A coordinator that had just started took no vote from a member that it had not heard yet.

**Fix.** It waits so only in a large world. Every world seems small while it starts, so the group must also have fewer than nine voters, or the peer remember only a few others.

**Cost.** A friend who starts a few seconds late loses its votes, and gets them back.

**Tests.** `reopenings::a_bare_majority_…`, which failed before. That of [111](bug-111-absent-learners.md) still passes.

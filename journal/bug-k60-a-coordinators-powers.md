# K60. A coordinator halts its cell, censors, and acts for others in a crowd

**Found by** a review of what a liar can do. **Not mended,** and no code was tried. Most of it is an open bug.

**Why no design with majority quorums can end the halt while the lie lasts.** Three of five run, and one of them lies by saying nothing. The other two see what they would if it had crashed, and promise 4 then forbids them to write.
Nor can any design bound a short delay or a reordering, since a slow line does the same.

**Not covered.**

- That the halt outlasts the lie. The others never take an unreadable entry, and the repentant peer never drops it.
- Lasting censorship of crossings, logins, long actions and crowds, and withheld events. Complaints could cover those, as they do short actions.
- False refusals, and applying what was called refused. A refusal could be committed.
- False presence, used-up invites and broken probation. Each could be signed, or checked when applied.
- Steps in a crowd. Their signatures are left out to save the uplink.

**Test.** `unguarded::a_coordinator_whose_vote_is_needed_cannot_halt_its_cell` is expected to fail. The cell still saves nothing a minute after the lie has ended. No test shows the other items.

# Bug 193: two strained stayers passed a cell to and fro, and shed no leaver

**Found by** a developer, in the story of [bug 190](bug-190-forwarder-quits-too-soon.md).

**How it showed.** Nine of twelve quit, and the lines of those who stayed were strained. Two of them handed four cells to each other for 19 s, and the leavers went with their votes.

**The cause.** A strained coordinator of a watched cell seeks relief before any change of the roster.

**The fix.** Not while a voter is saying goodbye and those who stay are no majority.

**The test.** The second seed of bug 190's story.

**The cost.** Relief waits for those changes.

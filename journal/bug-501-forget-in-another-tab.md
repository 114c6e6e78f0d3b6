# 501. Forget in a second tab gave up no letter

**Found by** a tester, which is a model.

**How it showed.** The first tab delivered both letters once the mailbox was back, and their copies brought the friend back.

**Cause.** A tab went by its own list. A letter's leaving the disk tells it nothing, since another tab may have saved it.

**Fix.** Forget names the letters that it gives up in a preference. Every tab drops those, and stops retrying at once.

**Cost.** One preference.

**Test.** "Forget in one tab gives up the letters that another is sending", with a scripted peer. It failed before.

**Left.** A post that the peer has already taken is tried for up to twelve seconds more.

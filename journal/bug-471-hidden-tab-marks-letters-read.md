# 471. A hidden tab marked letters as read

**Found by** a tester (a model), on real processes.

**How it showed.** With Friends left open in a hidden tab, four of twelve confirmed letters were pushed out unseen.

**Cause.** The window marked at each render, and renders go on while hidden.

**Fix.** It marks only while the page is visible and was touched in the last minute.

**Cost.** A reader who keeps still for a minute leaves new letters unread until the next touch.

**Test.** `a letter does not count as shown by a page that is …` in `web/test/letters.test.ts`.

# 479. A second tab kept a waiting letter from being delivered

**Found by** a tester (a model), on real processes.

**How it showed.** The writing tab was closed, another stayed open, and nobody tried the letter again. By reading, a refused letter also lasted only as long as its tab.

**Cause.** The peer left all letters to any connected tab, and a tab took them over only when loaded.

**Fix.** A tab claims the letters that it sees to, for as long as it is connected. The peer posts all others, and every tab lists them. A refused letter stays among the preferences until it is sent again or its field is emptied.

**Cost.** None measured.

**Test.** `web/test/two-tabs.test.ts`, and `the words of a refused letter outlast the tab` in `web/test/letters.test.ts`.

**What is left.** If the peer is refused a letter that no tab has claimed, the writer is told only when a tab is next loaded.

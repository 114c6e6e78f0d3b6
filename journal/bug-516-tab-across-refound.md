# 516. A tab that stayed open across `refound` waited for its peer for ever

Found by a model as a lead, and then shown on real processes.

**How it showed.** In a browser, the page said that its peer was not answering, and "Not delivered yet" of a letter that the peer had delivered in the successor.

**Cause.** A token is good for one world. The tab could not tell its own peer in a successor from a stranger on the port.

**Fix.** At `/api/left` the peer proves that it has left the tab's world, and gives nothing else. The page then stops, says where to play, and says of each waiting letter whether the peer took it along.

**Not taken.** Leading the tab into the successor: the old world's token would then open the new one.

**Left.** A tab that sleeps through two moves is not told.

**Test.** The last in `web/test/origin.test.ts`, which failed before.

# 1381. An item was given away unseen

A tester, which is a model, found this in a browser. At 390 by 720, an offer's Accept showed while its terms were below the fold. On a PC, "give 3 driftwood, get nothing" under the other player's name read as their gift.

**Cause.** The button came before the terms, and the terms had no subject. On a phone the list of offers was also squeezed into a slit of 60 pixels, with a scroll bar of its own.

**Fix.** The terms read "You give" and "You get", and the button is below them. For an offer of nothing it says "Give away". A press while the terms are cut off scrolls them into sight, and accepts nothing. On a phone the list scrolls with its window.

**Failed attempt.** With the button beside the terms, the terms of a large offer could be taller than the list, and so never be in sight.

**Cost.** A row is taller.

**Tests.** `phones.test.ts`: "an offer whose terms are out of sight…", "the largest offer…" and "an offer says who gives what…".

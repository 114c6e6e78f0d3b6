# 399. Three slips of the page

**Found by** a tester, which is a model.

**How it showed.** A withdrawn recipe showed as "Rope ()". A probationer was asked for a name, which was then refused. On a narrow screen, "Make the offer" was out of sight.
The last did not show at 390 by 844 pixels with an empty satchel, and did at 320 by 568.

**Cause.** Every item was taken to have a source. The welcome did not look at the screening. The button came after a long list, beside a choice as wide as the longest name.

**Fix.** Such an item is "not made or found any more". The welcome explains probation, and asks once that has ended. The button's row stays at the window's foot, and the choice shrinks.

**Cost.** None.

**Test.** "an item whose recipe is withdrawn…", "a newcomer on probation…" and "at 320 by 568 pixels…", with a scripted peer. Each failed before.

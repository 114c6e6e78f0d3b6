# 569. A refused letter came back in two tabs, and was sent twice

**Cause.** Each tab put the words into its own field, and each Send made a new letter with a new date and nonce.

**Fix.** Words that are sent unchanged go as the very same letter, which a mailbox files once. That needs no agreement between tabs. Beside it, a tab empties its field when another has dealt with the letter.
One that was refused for its date goes as a new letter, or it would be refused for ever.

**Rejected:** letting one tab claim the letter. The claim would have to reach the disk first, and the other tab is often the one in sight.

**Cost.** The letter keeps the date at which it was written.

**Test.** `letters.test.ts`, "a refused letter comes back in two tabs". Both cases failed before.

# 556. A key is refused beside the words "driftmoor letters"

**Found by** a tester (a model), on the real program.

**Cause,** by reading. `Luggage::find` drops spaces, punctuation and case, and takes those words for the mark before a key's letters.

**Not mended,** and it has no test. It could try each such place, and report damage only after the mark with its hyphens.

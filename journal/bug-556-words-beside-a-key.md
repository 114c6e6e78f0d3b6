# 556. A key is refused beside the words "driftmoor letters"

**Found by** a tester (a model), on the real program.

**Cause,** by reading. `Luggage::find` drops spaces, punctuation and case, and takes those words for the mark before a key's letters.

**Fix.** Each such place is tried. Damage is reported only if the mark has its hyphens, or if what follows it begins as packed letters do.

**Test.** `the_same_words_in_a_sentence_are_not_taken_for_letters_and_hide_none`.

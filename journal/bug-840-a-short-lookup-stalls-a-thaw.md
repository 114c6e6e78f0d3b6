# 840: a short lookup stalled a thaw

The fuzzer's story of six peers stopped reaching the end of its thaw, after other work had shifted its timing.

The custodian's lookup for holders waits for no slow minority, and ended with three of the five others. A deposit needs five. All three held it at once, and the visit then ran its whole twenty seconds, with no promise counted.

A lookup that finds fewer than five is now filled up with those in the routing table who are not known to be down. The story is the test: `the_story_has_actions_letters_crossings_births_thaws_and_an_expulsion`.

# 402. Commands blamed the wrong thing beside another release

**Found by** a tester, which is a model.

**How it showed.** Against a running peer of `aef3d4e`, commands said after 13 s that it did not answer. `backup` at a peer that was too old for its world said that a cell "cannot be read".

**Cause.** The client took a reply that it could not read for a lost connection, and asked again. The peer's error for an unknown request has no tag, and reached nobody. The backup fetches cells under rules that the program lacks.

**Fix.** Either failure goes at once to whoever asked, and says to restart the peer with this program. A backup that cannot read a cell asks the peer whether it is too old.

**Cost.** None.

**Test.** `older_peer::a_command_that_an_earlier_release_cannot_serve_says_so`, and a step of the trial `three_friends_update_on_different_evenings`. Against the real `aef3d4e`, twelve commands gave that reason within a second.

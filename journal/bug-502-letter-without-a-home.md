# 502. `act letter` during a crossing said "no homestead"

**Found by** a tester, which is a model.

**How it showed.** A player with a homestead sailed to a cell that froze, and wrote. Her letter had no home.

**Cause.** Between islands there is no scene, so the command repeated her last letter's home, or none.

**Fix.** The peer keeps the private part with which the avatar set out, and `status` names its homestead.

**Cost.** Two fields of `status`, and a method of `Game`.

**Test.** `letters::such_a_letter_names_its_writers_homestead`.

**Left.** A peer that was restarted during the crossing has not seen the avatar, and the command still goes by the last letter.

# Bug 104: `doctor` blamed the firewall when the only guest had said goodbye

**Found by** the review at `ac880b5`, as a suspect.

**How it showed.** One of two friends said goodbye, and the other played on. Its `doctor` exited 1, and advised checking the firewall.

**Cause.** The guest keeps its copy, so it was a partner, and all partners were down. That counted as a problem unless a cell waited.

**Fix.** Silence is a problem only for a peer that hosts nothing and knows of nobody to wait for.

**Tests.** `waiting::the_doctor_finds_nothing_when_the_only_guest_has_said_goodbye`, and `a_friend_who_has_gone_without_being_needed_…`.

**Cost.** A lone voter whose firewall does stop its friends is only told to compare its `doctor` with theirs.

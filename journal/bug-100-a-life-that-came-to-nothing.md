# Bug 100: a folder that never saved anything locked the only voter out

**Found by** a tester of the operator's tools, on real processes, in two forms. The second came with the fix of [bug 13](bug-13-damaged-log.md).

**How it showed.** An old copy of the only voter's folder was started, rightly waited, and was stopped. The later folder was then called outdated too, and only `--accept-loss` opened it.
The same followed when the key was used in an empty folder on a second machine.

**Cause.** Every unproven start begins a life, and a member took any later life of its own to mean that a later copy had *run*. Other voters soon confirm it again. A lone voter has none.

**Fix.** A life carries how far it has got. If the other disk knew itself to be old, a lone voter just begins a later life. If it only waited, the lone voter waits too, as a
copy does, and `vouch --not-a-copy` opens it. Only one that was confirmed makes it outdated. The poll still looks for later entries in each case.

**Test.** `old_folders::a_lone_voter_goes_on_after_an_old_or_empty_folder_has_been_started_under_its_key`.

**Cost.** A byte for each life, in messages and on disk.

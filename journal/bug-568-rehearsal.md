# 568. Trying a backup marked its world as succeeded

**Found by** a tester, which is a model, in the launcher.

**How it showed.** "Found a world from a backup", tried while that world was healthy, told every friend that it had a successor, for good. Their cards then stopped saying who must come.

**Cause.** Founding was the only way to open a backup with one's own avatar, and it always announces. The launcher dropped the reasons for a wait once any successor was known.

**Fix.** `rehearse`, and "Try a backup out", make a world without members, as `new --from` does, on loopback and in a folder that is then deleted.
`refound --from` asks cell 0 for a snapshot, which takes a commit, while it collects, and refuses if that is answered, unless the folder's own peer is waiting for somebody. The launcher turns the refusal into a question. If that world is on the same machine it asks first, before a second peer runs with the same key. The cards keep their reasons.

| not taken | why |
| --- | --- |
| Refuse whenever a friend is in reach | Friends are asked to be online for a real founding, so the flag would always be needed and never read. |
| A notice that can be withdrawn | Friends may have followed meanwhile. |

**Cost.** A founding from a backup with a friend in reach takes at least 5 s if cell 0 is frozen.

**Left.** If nobody is online, a healthy world looks lost. The launcher's own warning is all that there is then, and the command goes ahead, as plain `refound` does.

**Tests.** `rehearsals::` on processes, and "a backup is tried out beside its running world" in a browser.

# 85. Another user could win the launcher's ticket

**Found by** the review at `ac880b5`, as a suspect. The ticket is on the browser's command line. Whoever traded it first had the launcher, which shows the player's key.

**Cause.** A ticket was good for whoever brought it.

**Fix.** On Linux the launcher looks up whose connection it is, and takes a ticket only from its own user or root. On macOS the address goes to the browser through a pipe. That has not been run on a Mac.
On Windows, other users cannot read a command line.

**Test.** "another user who has read the ticket…" in `web/test/launcher.test.ts`. It runs only as root, on Linux.

**Cost.** A browser that runs as another user cannot open the launcher. A connection that the system's table does not list is let through, as from a Windows browser to WSL.

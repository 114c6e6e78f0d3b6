# Only its own signature makes a folder outdated

**Problem.** Three unsigned messages could mark a folder as outdated: an answer to a poll, from any guest; a member's log with a later commit; and a member's report of a later
incarnation. While `vouch --accept-loss` existed, a lie cost the owner one command. Without it, a lone voter would have had to found a successor world.

**Options.**

| | proves an old copy to be old | costs |
| --- | --- | --- |
| A folder signs a serial number now and then, and friends keep it | to any friend, also one who hosts nothing | A new message and record. It needs the list of earlier runs too, or a signature from before a restore that was since confirmed would count for ever. |
| A signature in each incarnation | only against a copy that has rebooted since | 64 bytes in every message, or a code of three bytes, which can be guessed. |
| **The certificates that voters sign anyway** | to a friend who hosts, once a configuration has changed or a checkpoint was made | Nothing on the wire or the disk. |

Friends who come or go change the configuration, so the third covers the ordinary backup. The first two were not built then. The first [has been since](serials.md).

**The rule.** Hearsay makes a disk *contested*. It then waits and confirms nobody, as an outdated one does, also after a restart. Other voters lift that, and so does `vouch`, after which hearsay
is ignored until the replica is confirmed. A word that was given before the hearsay does not count. A certificate with the member's own signature, for an entry beyond its log, makes the whole folder outdated.

**A trap.** A coordinator signs a change when it commits it, which among three voters can be before its own disk has it. So a crash could leave its signature beyond its log.
A change counts only if it needed this member, or if the one before it is missing too.

**What it gives up.** If a whole disk was rolled back, and nobody in reach has such a certificate, a false `vouch` now opens it where it was refused. `status` has told the owner of the objection by then.

**What is left.** In a small world a guest can still "return" a seat in a cell of which the folder has no replica. That one replica is outdated from the start, and `status` says so. The others go on.

## No word against a friend's

`vouch` used to open a contested folder once the friend who had objected was out of reach. So the peer had evidence of an old disk, and let its owner fork the world by waiting ten seconds (K5).
Now only an expulsion or a ban removes an objector. A liar who can be expelled costs the owner one more command. One who cannot costs a successor, which loses nothing that the folder has.

## Other hardware

A disk that is cloned whole keeps its inodes, its counter and the system's machine id (K3). So the anchor's record now has short hashes of up to four parts that are on no disk.

| what is read | |
| --- | --- |
| The board's id on Linux | Only root may read it. |
| Every network address | Wi-Fi cards and containers draw random ones. |
| **Permanent addresses of real cards on Linux, and the platform's id on macOS** | One part in common is the same machine. |

Other hardware only contests a folder, since a disk may have been moved. The clone then waits, and the original goes on. Windows reads nothing yet, and the code for macOS has not been run.

## Swarm seed 31416122

A voter crashed, came back, and took the log of a member who had joined meanwhile. As a precaution it kept its old log aside. Two seconds later it was removed from a group that had too many voters.
The old log was then taken up as an outdated disk, fetched the cell again every 40 s, and had `status` call a current folder outdated.

This is read from the trace and the code of that release. Certificates have replaced those precautions, so no such copy is made any more. The shrunk scenario is in `swarm/tests/failed`.

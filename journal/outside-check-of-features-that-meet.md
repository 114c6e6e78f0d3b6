# Where doors, backups and successors meet, checked at `08810b50`

By a model that wrote none of the code, on real processes, on one shared machine of 32 cores with a load of 40 to 180.
It first played by the manual on a debug build from early in the round, and then checked the merged code.

**At `08810b50` no loss and no wrong history was seen.** The earlier build had one loss, 958, which is mended. A visitor's page could hang (960), and `status` can still mislead (950).

## Method

`audit/` has no visitors. So its players and safety checks were also run through the page's own `Doors` and `Key`, under Node and without a browser.
Those runs cut with a packet filter, so that a door can lose its UDP, its TCP or both. That driver and the scripts of the finds are not in this repository.

| seed | world | faults | actions |
| --- | --- | --- | --- |
| 9601 | 6 hosts, of which 3 are doors, and 6 visitors | 11: doors killed, paused, cut off, full of disk and saying goodbye; hosts without UDP | 5,805 |
| 9602 | 14 hosts, 6 visitors | 12: a lost majority, splits, reboots, empty and old disks, doors | 7,979 |
| 9603 | 6 hosts, 5 visitors | 8: those of a small world | 3,623 |
| 9609 | As 9601, with the page of `80d3398f` | 7, of doors | 2,991 |
| 9604, 9611 | `run.py`, 16 peers | 30, and 1 | 23,912, and 1,417 |
| 9607 | `run.py`, 4 peers | 16 | 5,601 |
| 9605, 9610 | `overlap.py`, 6 and 8 peers | 8 scenes, and 3 | 1,758, and 2,007 |
| 9606 | `overlap.py --thaws`, 16 peers | 4 scenes | 5,848 |

9604 and 9607 ran on a release build, and the rest on a debug build. No run was repeated.

## Verdicts

| promise | examined | verdict |
| --- | --- | --- |
| Saved means saved | 57,121 acknowledgments, 9,666 writings | Held |
| One history, never backward, fresh unless marked | 195,709 sightings, 14,472 scenes | Held |
| Exactly one place | 4,657 arrivals, 11,610 cases of items | Held. In 9607 the exact count was `NOT CHECKED`: "0 actions in doubt leave 3 totals open" |
| No majority, no writes, and a stale mark | 3,856 actions, 55 subscriptions | Held |
| It resumes with a majority | 158 cases | Held, with two excused as bare majorities with a rebooted member |
| 300 ms without faults | 6,904 sightings, less the machine's stalls | Held, on loopback and without visitors |
| One true outcome, order, and retries | 60,941 actions, 17,407 in order, 4,279 retries | Held |
| Letters arrive once | 597 | Held |
| A new login fences the old | One twin, and a key that went from page to peer and back | Held |
| A backup has all that was saved before it | Dated backups beside visitors and goodbyes, and of 400 cells across reboots. Four were restored and read | Held |
| A panic during a thaw loses nothing | One scene, and two on the earlier build | Held |
| A visitor goes on through another door | 18 waits: 0.5 to 5.7 s, and once 11.7 s after a door had lost the other peers | Held, but for 960 |

All 47 of `trial.py`'s trials passed, one of them by itself after the tester's time limit had cut it off. Another examined nothing, for want of a program of other formats.

## Finds

| number | what happened | at `08810b50` |
| --- | --- | --- |
| 958 | **A loss.** A backup of the old world deleted the cut on which a successor rested, and with it 119 of 120 cells. | Mended |
| 955 | After `refound`, daily backups failed for good, and only the log said so. | Mended |
| 959 | While a successor's backup was unplugged, `refound` left out 60 of 80 cells without `--partial`. | It refuses. A stopped peer's `backup` still exits 0, and names those cells as missing |
| 950 | `status` took a voter who had gone to a successor for up, and gave no cause for the wait. | Mended, **unless that voter is a door** |
| 956 | A banned member's door went on acting for visitors, and saw their letters. | Mended for an unaltered door |
| 952, 953 | A door kept its visitors when it was cut off, or too old. | Mended, which led to 960 |
| 960 | A visitor who was sent on after a release order hung until the page was reloaded, in 3 runs of 3. | **Open.** Both scripts pass with the page of `80d3398f` |
| 951, 954, 957 | Visitors were not told of a successor, and counted towards a release. A door's owner waited for ever at her own door. | Mended |

The manual misled three times. It had no word on visitors in a successor. "By default as many as there are" read as if `backup` kept every dated backup, where it replaces the oldest.
And `audit/PROMISES.md` says that `DRIFTMOOR` names the program, but `run.py` by itself ignores it and builds one.

## Earlier reproductions

| scripts | build | result |
| --- | --- | --- |
| 15 of recent bugs | `08810b50` | 13 hold. 575 cannot set its scene on either build: its groups do not grow within 150 s, which is the known issue. **576 failed:** an idle peer wrote 61 kB after its 90th second |
| 139 of mended bugs | The earlier | 135 hold. Three lacked time or a tool. 362's scene is gone, since a ban that cell 0 has not confirmed now fails. Its promise holds when the script lets that pass |
| Those three, and 28 that had been put off | `08810b50` | All hold |

576 held on the earlier build. In two traces at `08810b50`, the peer wrote just as many bytes at 66 and 68 s, 4 kB at 76 s, and nothing from then until 230 s. Why they came later in the failed run, at a load of about 160, is not known.

## Not checked

- Upgrades and mixed releases, with 326, 327, 339 and 365, for want of an earlier program.
- A real browser, TLS, ACME, routers beside doors, doors with altered code, and any world of over 48 hosts.
- A thaw under the audit's load: 9606 saw no cell with promises.
- The 135 reproductions that held on the earlier build were not run again, and nothing was run on later programs than `08810b50`.

## The doors' tests, read again

Between `f4146539` and `08810b50` no assertion in them was loosened. The test of 760 is no longer an expected failure, and keeps its five seconds. A simulated door now pulses twice a second, as a real one does.
The new test of the launcher's door setting runs only on a machine with a private address.

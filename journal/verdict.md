# The verdict

The review at `ac880b5` listed 68 bugs. Testers, the swarm, readers and developers have since found over 200 more, many of them in our own fixes. Each has [a file](README.md#bugs) that says who found it.
All are mended but for those below. **The last testers still found new ones,** some in plain use and some in our latest fixes, so more are there.

## The promises of the brief

"Held" means that no case failed. The outside check ran on real processes under load: some 260,000 actions at `106a80b` ([each of the 82 promises](../audit/VERDICTS.md)), 82,018 at `ef1b06a`, and 282,855 at `e272109`,
with 3 to 20 peers. None lost, forked or duplicated anything. The last found 284, 285 and a rest of 53, and testers beside it found 282, 283 and 287, of which the first and last lost saved actions.

Four of those last eleven runs failed, and we count none as a bug of the peer. One waited for a custodian, and one for a rebooted bare majority, so that its end could not be audited. One restored a folder from before its player was expelled
and invited anew. In one, `letters_arrive_once` missed two letters that eight later arrivals had pushed out: it takes a letter's number for its order of arrival, which is still so.

At `a46e062`, which lacks only the second fix of 287, the review's script had no violation in 39,635 actions among 20 peers. Among five it found 292, and a second run there failed because its scenes had grown the world to six, of whom three ran.
At `6a4f53d` it had none in 45,479. A tester then found a third way to 287, which is open. The fix of 278 has been shown only in the simulator.

| | promise | verdict |
| --- | --- | --- |
| B1 | An acknowledgment comes only after a majority holds the action | Held. |
| B2 | A saved action survives any minority crashing or restarting | Held. |
| B3 | A cell has one history | Held, but for the original of a lone voter's moved folder, and for 136 and 211 after an accepted loss. |
| B4 | No client sees a cell go backward | Held. An accepted loss sets a cell back, and says so. |
| B5 | A moving object is in exactly one cell | Held. **Broken** after a loss that is accepted in only some cells: 236, 260, 273. |
| B6 | Every transfer completes or aborts | Held on real processes. **One simulated seed says otherwise,** and is not traced (293). |
| B7 | A cell without a majority refuses writes, and marks what it serves | Held. |
| B8 | It resumes once a majority is back | Held, but a rebooted bare majority waits, and with thaws so may one whose custodian is gone (21). |
| B9 | Events are seen within 300 ms, and under faults are late, never wrong | Held on loopback and in the gate's `calm`. [Joins and repairs are slower](what-the-fixes-cost.md) than they were. |
| B10 | A kill, pause, cut or restart never costs a right answer | Held, but for 260. |
| B11 | An old or empty disk catches up before it votes or answers | Held, where anybody is in reach who knows better. **Broken** by the rest of 287. |
| B12 | What is saved is never lost | Held among unaltered peers, unless an owner gives it up or gives a false word (287). **Broken** by an invited peer with altered code: 223, 241, 243. |
| B13 | No server, groups shed and recruit, one coordinator an epoch | Held for the server and the epochs. **Recruiting can stall:** 155, 228, and 279 without the DHT. |
| B14 | 40,000 players | Not checked with these fixes. The gate's largest world has 2,400 peers, simulated. |

## What is left, and what was tried

Each but 287 has an expected failure, and each a row in the [known issues](../docs/KNOWN-ISSUES.md).

| | what | what was tried |
| --- | --- | --- |
| 223 | A patient liar pushes the true log out | Refusing strangers when there is no room. That locked honest players out (245). |
| 241 | A false log through a lost disk | Marks on a returned seat, which hold for a week. A wider `--accept-loss` forked honest worlds (275), and is undone. |
| 243 | A false cell stays | The alarm `forged` mends most. Going back without the owner, and referrals, were built and dropped. |
| 250, 251 | A false era, or a false child | 251 now takes two keys. For 250 we argue that an honest backup looks the same, and built nothing. |
| 255, 252 | A new key plays for a while, or fewer expulsions are kept | Both are narrowed. |
| 87 | Another user's page gets the token | A token for each run, which a service worker outlives. A new origin at each start would do, at the cost of bookmarks and macOS, and is not built. |
| 260, 273 | Two copies of an avatar, after a partial loss | Dating the played copy, and merging, mend the usual cases. For the rest we have only arguments. |
| 21, 155, 228, 263 | Waits, and one refusal | Each is narrowed. The model check forbids the obvious fix for 21. |
| 287 | Old disks fill a prepared seat, after a false `--not-a-copy` | Two fixes close the other ways. The third is known, and not made. |
| 291 | A key that moved unrecorded is called expelled | The rest of 53 is mended. No fix was tried for this case. |
| 292 | A shed voter knows no cause for a stall | Only traced. No fix was tried. |
| 293 | A delivered transfer has not ended | Not traced. |
| 286 | Many newcomers get in slowly by the DHT | Only traced, in part. No fix was tried. |

[unavoidable.md](unavoidable.md) argues that no design can mend the rest: the rebooted majority, the moved folder, 17, 56, 103, 136, 175, 211, 236 and 254. So do the files of 235 and 279.

**Weaker than at `ac880b5`, with no test of their own.** SECURITY.md and GUARANTEES.md say each of these.

- Whoever was offered a seat, or has held a promise for a custodian, can make stale hosts stop speaking against a later roster (155).
- A thaw may start without a damaged chunk that only an absent voter has (15, 188).
- A `refused` action may be saved if its client sends it again. A peer with a full disk refuses short writings too (45).
- The expelled cannot hand a cell to a friend who has an old copy (10). Of two nearly equal branches, the larger may keep its majority (187).
- One cell is the home of 4,400 avatars at most, not 6,000 (270, 274).

**Read, and not shown.** These have no test.

- A lying host may serve a false copy with a huge epoch, which would replace a good one in `copies/` for good.
- A log that was set aside, and is taken up in mid-run, may count as a witness though its disk is old (287).
- A flood of one's own audits makes a friend drop some questions of a poll. In 35 flooded runs nothing came of it.

## The swarm

9,100 fresh seeds ran at `106a80b`, `723066d` and `ef1b06a`. Five failed. One was the peer's fault (278), and four the swarm's (277, 279, 280). One of those four still fails, for another reason (286).
None was reported to lose or fork anything. One more seed, 1000710208, showed that [an excuse was too narrow](swarm.md).

| worlds | seeds | failed | some cell excused | lost its majority | rebooted bare majority | awaits its owner |
| --- | --- | --- | --- | --- | --- | --- |
| large | 4,000 | 2 | 2.5% | 72 | 37 | 0 |
| small | 4,250 | 2 | 11.8% | 222 | 127 | 189 |
| with thaws | 850 | 1 | 18% | 141 | 24 | 0 |

Another 1,100 passed at `e272109`. Of 1,400 with all the fixes, one failed (293).

## Never done

Upgrades, macOS, the public DHT, and 40,000 real processes.

# The open bugs, in a developer's words

[KNOWN-ISSUES.md](../docs/KNOWN-ISSUES.md) says what a player meets, and has the tests. It merges bugs that look alike. Here each stands alone, with a link to its cause.

## Lost play and wrong answers

| number | the bug |
| --- | --- |
| 1012 | A copy of a folder goes on with a demoted third voter, while its original goes on with the other. **The cell then has two histories.** That [still happens](bug-1012-a-copy-and-the-demoted-third.md) after 256 unheard restarts, or once in a hundred times if two doubted copies leap from one count. It has no expected failure. |
| K6 | Two whole disks of one group go back without a trace while every voter who knows better is out of reach. **The cell then has two histories.** That is a trade: to wait for that voter would [break the rule that a majority and one more resume](several-old-disks.md). |
| K7 | Folders have [no consistent cut](../docs/RECOVERY.md#without-a-cut), in a world with news of over 256 cells, and none was ever taken: only an earlier release has run it, or it has over 2,000 cells and no backup. A successor then has every cell emptied that was left before the misfit. |
| K8 | A successor of two histories may have an item [beside what was made of it](bug-k08-rollbacks-and-forks.md), once no log has the craft. After a rollback by an earlier release that is [beyond any design](unavoidable.md#an-ingredient-that-no-checkpoint-names). |
| K68 | A world has more expulsions than a peer keeps. An `expel` that would undo one of its signer's own is refused, but it may push out one of the branch that has signed the most. [The room is a choice](bug-k68-expulsions-pushed-out.md#why-the-room-is-not-that-of-bans). |
| U3, U5 | A successor of stale copies [keeps little of the later play](successor-is-one-cut.md), and following one [leaves rulings behind](rulings-of-one-world.md). |
| 1590 | Only the founder has the backup that dormant cells rest on, so a friend's backup of a frozen successor lacks them. Found by reading, [beside 1545](bug-1541-1545-dormant-cells-in-a-second-successor.md). |
| 1610 | A disk that has lost an earlier release's demotion [looks like a current one after a power cut](bug-1560-update-after-a-power-cut.md). To contest both would lose nothing, and make the current one wait for `vouch`. |
| 1561, 1562, 1564 | Evidence against one folder is [held against a sound one](bug-1561-1562-1563-1564-sound-folders-locked.md). |
| 1587, 1589 | A pending takeover can void a confirmed ban, and an absent player's erased name stays in its lineage. Neither has had a mend tried to its end. |
| 1621 | A key's installed peer [answers for a page that the signer has never met](bug-1571-1620-1621-expel-overlooked-pages.md). |
| 1602, 1603 | [A chunk that is not sought in a second backup, and slow sails](bug-1600-1604-after-the-mends-of-backups.md). No mend has been tried. |
| 1640 to 1647 | [A takeover revives undone rulings, and leaves offices with the old key](bug-1640-1647-what-a-takeover-leaves.md). No mend has been tried. |
| 1430 | The peer keeps an action's island only in memory (`player/islands.rs`), and the libraries name no cell in a retry. A tester (a model) showed it by killing the peer while a sail and a paint were open. Naming the cell in the retry would mend it. Not tried. |
| U10 | `refound --from` marks a healthy world as succeeded while nobody is online in it. |
| 1326 | The page's button [erases a name only in the avatar's cell](bug-1326-erased-name-stays.md). |
| 1387 | Read letters [are unread after a key has moved](bug-1384-1385-1386-1387-1391-phones-and-small-untruths.md). |

## Cells that wait

| number | the bug |
| --- | --- |
| K28 | A coordinator crashes just as one or three voters become two, or a cut begins in a goodbye's last second. A majority of the old voters runs, and the cell waits. |
| K27 | A cell with an even number of voters froze around a change of them, and its [custodian](../docs/RECOVERY.md#thaws) is gone. Half of them and one who has promised are back, and it still waits. |
| K83 | Just as a friend returns to a world of hundreds of islands, a first sail may be refused: on busy lines a newborn cell can take over two seconds to elect its coordinator. Many first sails at once on thin lines [are refused too](bug-k83-newcomers-and-first-sails.md), and many newcomers to a world behind routers wait up to a minute. |
| 575 | When eleven friends come back to a lone voter of hundreds of cells on a thin line, some cells may have under three voters for over 150 s. |
| 483 | Friends quit together while the one who stays has a thin line, hundreds of cells and a very busy machine. On [one seed of nine](work-for-nothing.md#leavers-who-ask-each-other-without-end), the cells then wait for them. |
| 495 | One of three voters is dead, and another is killed during its goodbye, or its goodbye runs out. The cell [waits for that one](bug-495-leaver-strands-a-pair.md). Only the latter warns of it. |
| 433 | While a key runs on two machines, a cell that needs its vote [may stall](bug-433-second-machine-freezes-cells.md#a-fourth-attempt-sittings), and a player there may leave play. |
| 433 | A machine dies while it votes alone in some cells, and a second one with its key stands in for it in a pair. If the first has rebooted since, [those cells wait for `vouch`](bug-433-second-machine-freezes-cells.md#a-fifth-attempt-serials). That is [a trade](unavoidable.md#a-first-machine-after-a-stand-in). |
| 771 | While repairs fill the uplinks and some lines sag, [some actions](repairs-at-night.md#dusk) are refused with `no_majority` though no cell is frozen. |
| 770 | In a launch that doubles the world every few seconds, lookups [can miss an early cell](bug-770-outgrown-parent.md) for seconds, and first sails to its children are refused. |
| 573 | A cell waits if its coordinator dies just as two voters have promoted a third. |
| 1224, 1284, 1393 | [Three bugs at the limits](bug-1224-1284-1393-limits-left-open.md), with what was tried for 575, 1379 and 1399. |
| 1510 | Players whom made-up rules have stopped [must restart](bug-1510-too-old-is-for-good.md) once those are called off. |
| 1500 | A known key [is slow to play by a stale link](bug-1500-first-look-by-a-stale-link.md). |
| 1073 | Two of four friends quit as a third vanishes, and the pair that is left [never resumes](final-check.md#the-swarm). The one who vanished has rebooted, and [waits for the third](bug-1400-1402-1403-the-last-demotions.md) before it takes the pair's log. |
| 1074 | In [four of the swarm's worlds](final-check.md#the-swarm) a cell stays short of voters, or a majority of it cannot commit. None is traced, and none has a test. |
| K46 | A cell waits for a needed voter that is far behind and [at its `--max-disk`](bug-434-max-disk-stops-chat.md). Such a voter may also fill up with new islands if it does not coordinate. |
| K29, K30 | A cell whose majority is gone for good stays frozen. With 160 to 250 online, [some cells thaw and others do not](bug-k30-thaws-near-the-threshold.md). |
| K36, K37 | Groups stay short for minutes [after a mass logoff](bug-k36-mass-logoff.md), and a cell may freeze meanwhile. |
| 1040 | A peer that returns in a backlog [finds its seats promised to others](bug-1040-a-returner-finds-its-seats-promised.md). |
| K39 | A recruit's lineage reaches no follower for three seconds, and the cell pauses for an election. |
| K38 | A peer behind a router [may take itself for open](bug-k38-open-after-a-start.md), mostly at its first start or if the router filters by address only, and is hard to reach. |
| K45 | [A sag of the only open peer](bug-k45-the-only-open-peer-sags.md) cuts off players behind symmetric routers. A peer that cannot hear counts as up for 4 s. |

## Commands

| number | the bug |
| --- | --- |
| K78 | Of many crossings at once into different frozen cells, the later ones are refused late. With several such cells, they end `unknown` or `no_majority`. |

## Peers with altered code

| number | the bug |
| --- | --- |
| 956 | A door with altered code [keeps its visitors](doors.md#found-by-playing) after its owner is banned, and can go on acting for them. |
| K56 | **A cell or a player stays stuck after a liar has stopped,** mostly where that had lied [among under five voters](bug-k56-worlds-with-a-liar.md). |
| K58, K59 | **An invented avatar arrives,** from a guest who [passes for a cell's witnesses](bug-k58-false-witnesses.md), or a voter who has [seated former voters](bug-k59-former-voters.md) in a false group. |
| K62 | A voter [diverts a peer's route](bug-k62-tales-and-routes.md#what-is-left) to its cell, holds up copying, forces elections, or ends the fencing of a seat's twins. |
| K63 | A friend gives `refound` a copy with [false contents](bug-k63-false-copies.md#what-is-left), of a cell that is frozen or must go back. A backup takes one only for a cell that it names as frozen or silent, and `copies/` only from a cell's last host online. |
| K73 | One peer [invents or hides frozen cells](bug-k73-false-overview.md) in the overview, or shifts the share of a release. |
| K52 | A coordinator has named [false founders](bug-k52-false-founders.md) for an unborn cell, which nobody can then enter. |
| K48, K49, K51, K53 to K55, 532 | **A liar with a seat forks a cell, drops or invents an entry, forges a thaw or misleads a player.** That is [the limit of majorities](../docs/SECURITY.md#the-limit-of-majorities). |
| K57 | A coordinator gives [its own guests](bug-k57-a-coordinators-own-guests.md) the majority. |
| K60, K61 | A coordinator [censors](bug-k60-a-coordinators-powers.md). If its vote is needed, it halts its cell or [jumps the clock](bug-k61-a-jumped-clock.md). |
| K65 | A guest raises a false alarm, delays a thaw, or does [other harm by hearsay](bug-k65-hearsay.md). |
| K66, K69 | Any guest [reads the whole world](bug-k66-everybody-reads.md). A former guest [learns addresses](bug-k69-the-lasting-secret.md), and can spoil the DHT's record. |
| K67, K108 | An expelled guest [returns with a new key](bug-k67-the-expelled-come-back.md). |
| K70 | [A flood](bug-k70-floods.md) holds a peer's connections, or fills its line. |
| K71 | A player expels a moderator below it. A thief of the founder's key [misleads newcomers](bug-k71-thieves-and-moderators.md). |
| 660 | A member [carries a genuine ban, expulsion or order](rulings-of-one-world.md) of the old world into its successor. |
| K72 | Another user of your machine [may get the token](bug-k72-a-foreseeable-origin.md). |

## Load and delay

| number | the bug |
| --- | --- |
| K20 | If all of a crowd's voters run [short of processor time](who-coordinates.md#a-successor-that-has-shown-its-processor) at once, it stalls for ten or twenty seconds, and crossings into it are refused. |
| 1030 | The player of a peer that is [starved while it coordinates a crowd](a-starved-coordinator.md) can wait ten seconds, and its actions can end `unknown`. It has no test. |
| 925 | A door with 250 visitors falls silent, and the next is short of processor time or near its limit. They [need over 5 s](doors.md#925-traced) to go on. |
| 1051 | After a phone has changed its network, [its old door's peer takes the answers](doors.md#not-done) for 30 s, and a crossing may take 5 s. |
| 1052 | A newcomer without UDP may need 9 s to join a world on three continents, so `everybody` [misses its line](doors.md#everybody-at-larger-sizes). |
| K35 | When the lines of all its hosts sag, a crowd [waits up to ten seconds](bug-k35-entries-pile-up-beside-a-relief.md#left). |
| K31 | Where all peers have half the processor time that they need, [a failover takes 15 to 40 s](work-for-nothing.md#what-is-left), and its players are refused meanwhile. |
| K33 | In a large live run, players were refused for 25 s after a cut had healed. [It is not traced](bug-k33-refusals-after-a-cut.md). Small simulated worlds show the like only when short of processor time. |
| K74 to K76 | Crowds, and players on other continents, miss 300 ms. `world-fair` and `poor-lines` [miss their lines](crowd-quorum.md#what-is-left), and so does [a far crossing](far-avatars.md#what-failed). |
| 462 | Where play fills every voter's line, lost voters take minutes to replace, and players [wait seconds meanwhile](bug-462-learners-never-catch-up.md). |
| 631 | On uplinks of 400 kbit/s, fourteen players at four actions a second [overrun their cell](bug-631-words-on-thin-lines.md), and many actions end `unknown`. At half of that, lost voters take two to four minutes to replace. |
| 723 | When thirty or more a second rush into a cell whose hosts have 1 Mbit/s, a strong coordinator takes three to six seconds to come, and those who set out meanwhile [are refused](signposts.md#what-is-left). |
| 734 | Fifty players who gather in five seconds on shared lines see actions after [up to 570 ms at p99](who-coordinates.md#734) in their first ten, though nobody uploads. |
| 724 | With round trips of 600 ms, a cell's first elections can split, and it then has [no coordinator for 11 s](changed-tests.md). |
| 733 | In an overloaded cell on lines of 500 kbit/s, an action of 16 KB that has waited behind others [can end `unknown`](bug-732-a-saved-action-goes-unanswered.md#733-a-long-action-that-leaves-late). |
| 455 | On a slow disk, events pause for up to two syncs when you peek at or audit your own island. |
| 1021 | While a peer's only partner keeps stalling, its copies [fall to between 0.1 and 3 Mbit/s](bug-820-an-idle-peer-kept-a-wrong-reading.md). They recover when the stalls end. |
| K44 | On disks whose syncs take 2 s, a failover [can take 20 s](bug-k44-failovers-on-slow-disks.md). |
| K80 | A bare majority [needs 10 s to resume](bug-k80-a-majority-behind-a-deposit.md) if a voter who promised has left during a slow deposit. |

## Beyond any design

| number | the bug |
| --- | --- |
| K3, K98 | A lone voter's whole disk is cloned, and both are run while no friend is in reach. The clone does not notice [other hardware](../docs/RECOVERY.md#restored-folders), or its owner vouches for it. **The world then has two histories.** |
| K5 | Two whole disks of one group go back and no voter that they know of knows better, or an owner vouches for an old one. **The cell then has two histories.** |
| K9 | A successor has an action that ended `unknown` and [was never saved](unavoidable.md#the-last-entry-in-a-folder). |
| K13 | Your clock slows just as the cell falls silent, and the stale mark is late. |
| K10 | A page or mural is damaged at every running peer that had it. It is missing, with an alarm, until a peer returns with it. |
| 601 | A post that is on its way to another cell as its key logs in elsewhere may still land, if no other mail came in between. The old machine says that it may have. |
| 602 | Two rival patches that 0.1.0 both confirmed leave only the higher one. |
| K68 | A guest who brings enough keys by a shared invite to fill [a peer's room for expulsions](../docs/RUNNING-A-WORLD.md) pushes out a fellow guest's. |
| K99 | A bare majority of which one has rebooted waits for one more voter. |
| K100 | A bare majority of which one has promised waits for the cell's [custodian](../docs/RECOVERY.md#thaws). |
| K102 | Hundreds of cells froze at once, and a voter's half minute on a thin line did not count towards the thaw of all of them. |
| K103 | The friends whom `status` asked for have come, and it asks for more: one of them had rebooted, or newcomers got votes while you were away. |
| K104 | A goodbye takes up to twenty seconds, since the friend who is to have your votes is far off or still copying. |
| K105 | You all quit at the same moment, and one of you alone cannot open the world. |
| K106 | With the DHT off, you are behind a symmetric router, and every open peer that you knew has left. You [stay cut off](bug-235-no-open-peer-left-to-call.md). |
| K106 | With the DHT off, every member who is online is behind a router that opens no port. Newcomers do not get in, and [groups stay short](bug-279-four-voters-among-thirty.md). |

For K102 to K104 and K106 the [arguments](unavoidable.md#the-arguments-read-again) cover only part of the row, and the rest is an open bug.

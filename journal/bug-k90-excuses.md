# K89 to K91, K93, K94. The excuses of the checks

A reader who wrote none of them (a model) went through the excuses of the checker, the swarm and the audit. One may stay only if it follows from the five promises, or from [what no design can do](unavoidable.md).

## The checker

| excuse | verdict |
| --- | --- |
| A cell with a liar among under five, or two liars | **Narrowed.** It took only a liar's seat, for a moment. Now a voter must tell a lie in that cell at such a time, and a lie that only delays excuses only stuck transfers. It still lasts, as a forged entry does. Tests: the judge's `liars::`. |
| What such a cell does to another | **New, and wider than before.** In seeds 1700000014 and 1700000023 a misled cell's coordinator raised `forked` for a neighbour, and in the first an avatar vanished on its way. Both now count as the misled cell's. Each has a twin that is convicted. |
| A fork whose signer was expelled | **Removed.** It reached back to the start of the run, and no peer expels for a fork. |
| A bare majority with a restarted member | **Narrowed.** The lab records reboots, and a crash excuses nothing. After a reboot the disks are still audited, unless one was set back. Any earlier reboot counts, since the checker cannot see a confirmation. The swarm can. |
| A frozen cell's audit and transfers | Stays, by promise 4. |
| A majority that symmetric routers keep apart | Stays. That is a partition, and its disks are audited. |
| Voters that ran by turns, and changes seen within 2 s | Stays. Promise 1 is of a majority's disks. |
| A clock over a tenth slow gets 5 s of its own | Stays. A peer that hears nothing has only its clock. K13 has the rest. |
| A player who is away, paused, joining, cut off or too old | Stays. It leaves waits out of the figures. |

**Gaps that remain:** breaches are judged only for walks, and a run on many machines samples.

## The swarm

| excuse | verdict |
| --- | --- |
| The faults took a majority for good | Stays, by promise 4. |
| A goodbye that met a fault counts as such a loss | **Narrowed.** Not if it left a majority that ran, was staying, and knew of the change. Test: `a_goodbye_that_met_a_fault_…`. |
| A founder who is named long after its crash | **Narrowed, with no test.** It lapses once the parent has run for 10 s without any fault. That is still wider than the 1.5 s of other late votes. |
| A bare majority with a rebooted voter (K99) | **Narrowed.** A reboot counts only until its victim is seen confirmed. So does a disk that was set back. Test: `a_reboot_is_no_excuse_once_…`. |
| Two who are judged as three (`excuse_as_three`) | Stays: if only wiped disks knew of the change, the survivors are one or two of three. **Its reboot is narrowed,** with no test of its own: it took any after the wipe, and now only one before the wiped disk was made good. |
| A disk that went back, and that nobody can confirm | Stays. It was a majority, and to go on would lose saved actions. |
| A majority that has promised to an excused custodian (K100) | Stays. |
| A player whose home is lost | **Narrowed.** Not if the home's survivors know the way. Test: `nor_for_one_whom_the_survivors_…`. With no survivor it stays. That follows from promise 4 for a player who lost its disk. For one who crashed after a sail it covers [346](bug-346-frozen-home-locks-a-player-out.md), an open bug with its own expected failure. |
| Laggards are updated for a cell that lost a voter | **Narrowed, with no test.** Each voter that it lacks now must have been lost to a fault. All laggards still update then, and recovery is demanded. |
| Cell 1 of `401082-20` ([495](bug-495-leaver-strands-a-pair.md)) | Stays, also under the narrower rule for goodbyes. By that account one of three was wiped, and another left for good while nobody could take its vote. The case that 495 leaves open has no excuse. |
| An open peer is started, the DHT is turned on, or a new invite is given | Stays. These heal a partition, and recovery is then demanded. K106 has expected failures for doing without. |
| The root in the test of 293 | Stays. It is excused only by the rules above. `open_peer::tests` shows that the want of an open peer excuses no cell. |
| A queue of 6 s restarts the ten seconds | Stays. `status` shows the queue meanwhile, so the player is told. |
| No majority is tried on its own in a run with a liar | Stays. A majority that needs the liar is promised nothing. It is wider than that, since a majority without the liar could be tried. |

### The swarm's exact terms

After healing the faults the swarm demands the promises, and recovery: every group whole and with a coordinator, no voter's replica outdated or left behind, and every player able to act. A cell is judged by its
voters as they were when each fault struck, and never by a configuration that its peers went on to make. It is excused only if:

- the faults took its majority for good. One lost log of two is no such loss, but two are judged as three if only wiped disks knew of the change. Among three or more, a disk that they set back is one for as long as it is a known copy that nobody has confirmed. A goodbye counts only if it met another fault, or nobody stayed to take its vote, and it left no majority running. A vote that is given to a peer within 1.5 s of its going counts too, and so does a change that a lost disk had acknowledged, if it is committed within that time;
- they left a bare majority, and rebooted one of it that has not been confirmed since. That may be of the voters that a logged change would bring back;
- a disk that may have been a majority by itself went back in time, and waits for its owner: it was the only voter, or one of two that had just been one or had agreed to be. So do two that have both lost their disks. Two who were three a moment ago are excused only if the faults took the third too;
- in a world that is large or has `thaws`, its majority has promised to a custodian that is itself excused.

So is a player whose avatar is in such a cell, bound for it or not yet delivered by it, or can be found only through it, unless it is the home and its survivors know the way. A newcomer whose invite names only peers that have left
for good is given another, and must then recover too. So is a peer that lost its disk while nobody was there to invite it. If an invite rightly named three open
peers, and those have left for good while hidden ones stay, the world gets the model of the DHT for its recovery. So it does if, ever since a newcomer came, every open peer
but its fellow newcomers has been stopped or cut off from them. So it does if a peer behind a symmetric router is alone, and every open peer that has run since its restart
came at most 1.5 s before its crash, or later. Then only that peer finds anybody by it.
If no open peer runs, and some cell's every majority needs a voter behind a symmetric router, one open peer is started again and nothing is excused for it.
For a mere player behind one, that is done only once the groups are whole and all other players have acted.
A small world with an excused cell must go on in a [successor](../docs/RECOVERY.md#successor-worlds). One running member founds it from the disks of all, on a perfect network. It may have no avatar or item twice, and may lack
nothing of each cell's best log but what its founder is told. Each of the others must hear of it, be told the truth about their avatar, follow, and save an action. A guest whom no cell had recorded gets a new invite, if it is told to ask for one.

## The audit

| excuse | verdict |
| --- | --- |
| A bare majority after a reboot | **Narrowed.** It took a peer's own word that it was unconfirmed. The audit must now have rebooted it, or spoiled its disk, since all was last well. Test: `test_a_peers_own_doubt_is_no_reboot`. |
| Voters wait for a silent custodian | Stays (K100). It is wider than its reason, since `status` does not say who has promised. The swarm reads that from the disks. |
| `rotting_logs` spared the newest 4 KB | **Removed.** It finds the seal, and damages up to there. |
| Under half of the peers may be silent about that damage | **Narrowed.** Each must also have had a log long enough to be compacted. |
| A wait behind a writing at full hosts, and a stall of the machine | Stay. They excuse time, for their own length. |
| With `--hidden`, peers find a way round the proxy | **Open,** and not looked into. Such a run's cuts prove nothing. |

# The swarm: routers, crowds, and what a lost cell excuses

**The problem.** A hundred thousand seeds had passed, but none had a NAT or more than 30 peers, so the code for both had never met a random
fault. And in one run in ninety a cell was lost for good, after which no player anywhere had to be able to play.

## What is drawn

Routers and crowds are laid over a finished draw with dice of their own, so each seed keeps its faults.

- **Routers,** in every other world: a half or three quarters of the peers are hidden, and up to half of those are behind a symmetric NAT. A
  world needs open peers, so the share is lowered until five are, one more than a sparing run takes away, and a founder is among them.
- **A crowd,** in every fiftieth: 220 to 240 players, which is past `THRONG`, the last size at which a cell changes its ways. It has 20 s
  to gather, and faults that were aimed at the most popular cell hit the crowd's. These seeds are two fifths of the swarm's cost.

A thousand seeds take 16 minutes of one core.

## What is waived

A player is excused only if both ways to its avatar meet a lost cell: the one from the cell that its peer remembers, and the one from its
home. The swarm follows both on the voters' disks. Asking the peer where it is stuck would have been shorter, but would excuse a peer for
its own failure to find the way. Seeds 301 to 4,300 lost a cell in 44 runs, and every other player could act in all of them.

## Two seeds that should not have been waived

Both take at most four peers away, and both left a bare majority with a rebooted member, which is promised to wait. But the group had got
there by its own choices.

- **200430.** After a power cut, a coordinator waits 20 s before it sheds a member that it has not heard, since the whole world may be
  starting. Two voters were gone for good, and so were kept. A third crashed for a few seconds, and was shed at once. The group was then
  four of six, where it could have been four of five. Now the wait ends when anybody else is suspected, and the unheard go first.
- **200006.** Four rebooting voters were shed, which left five. One died, and another said goodbye before that was noticed. Four is below the
  floor, so the dead one stayed, and the next reboot froze the cell with ten peers running. Four voters can spare one, and so can three, so
  now a group of four sheds a suspect.

Seeds 200,001 to 202,500, without routers or crowds:

| | runs with a lost cell | of those, sparing |
| --- | --- | --- |
| Before | 31 | 12 |
| **The unheard first, and four shed to three** | 28: those two and 202036 are saved, and none is new | 10 |
| Also shed down to three whenever the rest are a bare majority (`a9b8425`) | 30: none more is saved, and 200132 and 200134 are lost | 11 |

We had expected the last to win, since it also covers three of five. But those two suspects are often only rebooting, and a group of three is
lost with two. The counts are small: they show that the floor should stay, and not by how much.

So a sparing seed can still lose a cell, one in 190 of them. Four peers that go at once leave five, and a reboot among those must wait. A
group that has shed to five is lost with fewer. Only a thaw could mend that.

## What the routers found

No promise was broken. Seven of the first 2,300 seeds did not recover, and all were newcomers whose invites named nobody who could be called.

- In five the inviter was down, so the lab wrote the invite, and named only the inviter, behind its NAT. That was the lab's fault: see
  `changed-tests.md`.
- In 344 and 1287 the peer wrote it. It preferred hidden peers that were up to open ones that were down for a moment, and took a peer without a
  go-between for open even when that peer had said that it was hidden. A hidden peer is only as good as its go-between, so open peers now
  come first, up or not. A story shows the first fault. That the second was seed 344's is only likely, since any change reshuffles a run.

The crowds found nothing.

## What does not recover yet

Seeds 301 to 4,300 then all passed, and the next 1,800 or so broke no promise. That was before the swarm drew uploads and stalls. Three seeds did
not recover, and a failure now says which running peers are open.

| seed | what happens | why |
| --- | --- | --- |
| 5404 | A newcomer can call nobody in its invite. | Hidden peers that have just arrived do not know it yet, so they are named as open, and chosen as go-betweens. Two open peers take themselves for hidden. Mended since: see below. |
| 6159 | The same. | The same, while the one open peer is down. |
| 5076 | Groups stay short. | Coordinators log off, and those are the open peers, until none is left. A world cannot work so, as the README says. It is not waived. |

At `e3289af`, with uploads and stalls, seeds 1 to 3,000 all pass. In 37 of them a cell is lost.

### Seed 5404

It still failed with uploads and stalls drawn. A print of what each inviter knew showed that no peer without a go-between, open or hidden, knew
its reach: where everybody knows everybody, trials show nothing. So all tied, and the order of the routing table decided. It put first four
hidden peers that had arrived in the last four seconds, and an open one that had left a second before. Five open peers stood behind them.

The inviter knew more than it used: the contacts of the hidden peers name their go-betweens. Among peers of unknown reach, an invite now prefers
those that serve the most. It costs no packet, and where nobody has a go-between the invite is as before. The scenario is `tests/failed/5404.toml`.

- The first guess was that peers known to be open, but absent, had lost their places to unknown ones. None was known to be open.
- Two stories, in which a crowd had just joined when invites were made, passed without the change, and were not kept.
- It is evidence and no proof. A seeded world starts with true go-betweens, which flatters it. Later in this same run, hidden peers chose hidden
  newcomers as go-betweens.
- Seed 6159 had passed before this change, so it says nothing about it.

## 20,000 seeds on the new network layer

Seeds 1 to 20,020, with real QUIC, at `01cdcb7`: no promise was broken and nothing panicked. In 258 a cell lost too many voters for good. Two failed to recover.
Seed 5404 is mended above. In seed 7324 the faults leave no open peer at all, which the README names as a limit; we did not waive it. A thousand seeds now take about
70 core-minutes, where they took 16 on the model of QUIC.

## Seed 1000710208: the swarm asked for too much

One of a pair lost its disk, and before it had been refilled the other went back to a backup. Both then wait for the owner's word, and rightly: the backup lacked a saved action. The swarm excused a pair that had lost both
disks only if each was known to be *old*, and this one was only known to be a copy. It now counts that too. A test shows that the owner's word mends such a pair, and that a mere crash of the second is no excuse.

## 3,000 fresh seeds, with certificates and receipts

From 910000, 1000910000 and 2000910000: 1,500 ordinary worlds, 1,000 small ones and 500 with thaws. None lost, forked or duplicated anything. The small ones all passed.

| seed | what happened | what came of it |
| --- | --- | --- |
| 2000910093, 2000910133, 2000910347 | After an order, a group stayed short. All peers near its key were members or too old, and one farther off was asked only if it beat a near one. | **Mended.** If none of the near ones can serve, all are asked. So they are for a group that has [drifted](fresh-seeds.md#found-by-reading). |
| 911085 | An avatar never landed, since its destination never took an order. Three of its five voters were too old, and seven who could have replaced them were one branch, whose votes were withheld on their account. | **Mended.** A voter who is too old no longer counts in the rule of the minority. |
| 2000910218 | An item seemed lost in a successor of 26 peers. | **The swarm was wrong.** It read only the founder's folder, which had given up four cells. It now reads all. |
| 2000910286 | Three of seven voters were cut off while two more said goodbye. The coordinator had just restarted, and so waited 20 s before it demoted the three. The two leavers ran out of time in the same half second, before they too were shed. Two of four voters were left, and the cell froze for good. | **Mended** [later](fresh-seeds.md). |
| 2000910436 | No open peer was left, the DHT was off, and a restarted peer reached nobody. | No code could do better. The swarm now [starts an open peer](fresh-seeds.md#a-player-who-can-reach-nobody) for such a player too. |
| 2000910496 | One of 21 members had not heard of a successor after 30 s. | **Mended** [later](fresh-seeds.md). |
| 910473 | A bare majority had waited for 97 s, and was confirmed just as the audit began. The audit met a transfer into that cell under way. | **Mended** [later](fresh-seeds.md). |

One of the fixed seeds, 1000000115, failed as its timing changed. A voter took its seat back from a learner's old log, and then skipped to the latest configuration. So it never believed the one that had signed the group's checkpoint,
and a frozen group makes no other. It now asks for what it has skipped.

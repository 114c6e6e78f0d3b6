# Placement: who hosts a cell

**The problem.** Half the peers leave every 45 minutes, and each takes 45 replicas of 2 MB with it. Whatever is copied
beyond those bytes is waste on 10 Mbit/s uplinks. Yet a cell must stay where a lookup of its key will meet it.

## Options

| rule | bytes copied for each byte lost | source |
| --- | --- | --- |
| Always the nine closest peers | 2.0: every arrival also displaces somebody | the design's model, not built |
| Keep a member until it fails; recruit the least loaded of the 16 closest | 1.00 | `evening`, simulated, 2,000 peers, 3 minutes |

We built the second. The model had promised 1.0, and the first run of the real code gave 1.00, so we did not build the
first.

## How it works, and why

- **The overlay only suggests.** A keeper looks up the cell's key, canvasses the 16 closest non-members, and invites the
  one with the lowest burden. Only the log makes a member.
- **A cell being copied counts as six seats,** until its chunks are there. A newcomer has no load, so without this every keeper in its
  neighbourhood would pick it at once, and one dead peer's 90 MB would queue on one downlink.
- **Holding the chunks beats any load.** Chunks outlive their replica by up to an hour, so a peer that was shed wrongly
  takes its seat again for the price of the image.
- **Drift is mended only when it matters.** If fewer than four members are among the 20 closest, the keeper takes a
  tenth and drops the farthest. Under steady churn that is rare. In a growing world it is what moves the groups.
- **A newborn cell goes to the nine closest that meet the quotas** ([spread.md](spread.md)), unweighed. A canvass would add a round trip to a crossing that a player is
  waiting for, and an empty cell weighs nothing.

## Wrong guesses

- We thought that the coordinator's own routing table would show drift. It does only while the coordinator is near the
  key. In a world that grew fast, a story test lost a cell altogether (see `bugs.md`).
- Sticky membership has a price that we saw only in `split`: the side with the majority replaces everybody that it
  cannot reach, within seconds, and a 90 s partition cost 4.05 bytes copied for each byte really lost (200 peers). We
  kept that. Waiting to see whether the dead come back is what freezes cells.

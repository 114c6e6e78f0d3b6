# A successor world, in place of rollback

## The problem

The last friend to leave is the only voter of every cell. If her folder is moved or restored, nobody can confirm it. Two options let it go on all the same: `vouch --not-a-copy`, and `vouch --accept-loss`, which
began a new *era* from the old copy. The second accounts for 41 of the first 293 bugs, and its eras reached into 46 files.

## Why rollback in place was deleted

One cell cannot go back while its neighbours keep what left it. Each fix met the next case of that:

| mechanism | what it was for | what still went wrong |
| --- | --- | --- |
| Eras | The later history is the longer, and would win | A stranger's false era shut a player out ([250](bug-250-false-era.md)) |
| Disowning and adopting children | Cells that were born in the lost end | One was born twice ([211](bug-211-cell-of-a-lost-end-stays-in-use.md)), or never ([251](bug-251-false-adoption.md)) |
| The search for an avatar | It was in no cell | Items that it had carried off were there twice ([236](bug-236-avatar-nowhere-after-a-partial-loss.md), [273](bug-273-item-twice-in-a-new-world.md)) |
| Dating and merging avatars | It was in two | The old copy outranked the played one ([260](bug-260-old-copy-outranks-the-played-one.md)) |
| `--not-a-copy` | A moved folder | A mistaken word opened an island empty ([287](bug-287-old-disks-fill-prepared-seats.md)) |

`ef464858` deleted them all: 4,096 lines went and 381 came, tests included. Stored eras are still read. The price is that a moved folder, which has lost nothing, changes its world's identity, and each friend must click once.

## The options

| | for | against |
| --- | --- | --- |
| Roll all cells back together | One identity | An absent friend's cells cannot be made to, which is the partial case again |
| `new --from`, as it was | Safe: another secret, so nothing passes between the worlds | Three commands, a new folder and a new invite for each. A friend who only joined got an empty avatar. Expulsions were forgotten |
| Follow automatically | No click | Any member could move everybody to a world of her own making |
| **A successor with the old members, followed by choice** | As safe as `new --from`, in one step | About 2,600 lines with its tests. Two friends can found one each |

Only the second and the last were built. The cells are chosen [as for a backup](backups.md). What is new:

- **The world names its ancestor and shares its tree of invites,** so a member needs only the new secret.
- **Its peers speak the old handshake for the news alone,** in rounds of four seconds. An old peer takes whoever answers for online, and would otherwise count on its vote.
- **The news is signed, and lists each cell's version.** So each friend works out her own loss, which the founder cannot know.
- **The folder changes worlds by one rename of its profile,** and a running peer lends it for that.
- **Known invites are withdrawn,** since one may have been withdrawn or used up after the copies were made.
- **`--anyway` is off,** so nobody who has heard of one successor founds a second by mistake.

## Measured

Three real peers on loopback, a debug build, on a machine that was overloaded over ten times. One run each, in seconds from the command to the first saved action:

| | `refound` | `follow` |
| --- | --- | --- |
| A moved folder, nobody online | 10.8 | 2.7 |
| An old backup, nobody online | 9.7 | 2.4 |
| An old backup, and a friend online with later copies | 27.1 | 2.3 |

Where the 27 s go was not traced. The old peer's goodbye may take 20.

Of 600 small worlds in the swarm, 68 ended with an excused cell. 64 went on in a successor that had all that their disks had, and in four the running peers had no lineage or no cell left.
None had a loss to report, so the swarm has yet to judge one that has. The tests of `backup` do that.

## What the checks found

- **A restored folder was told "Lost: nothing that the copies show",** with the truth five lines below. It is now told that all later play is lost.
- **The launcher offered a successor without saying why,** and offered a follower who had yet to play to remove her folder.
- **A program with later rules announced to nobody.** Its announcer named those rules in the handshake, where peers name their oldest. Nine of 200 seeds failed.
  The wrong guess was that the news was hidden from peers without a lineage. Showing it to them mended no seed, and was taken back.
- **Five tests of restores ran a known copy,** which only the leftover mark of 294 had allowed.

## An avatar that an old rollback took

In the stored world `loss-dated`, Bo's home points to a cell that no longer has him. To make him another there, somebody must show that no cell has him. That was the search, and a home that made one without it could leave him
in two cells. A successor's founder has all cells before her, so she can tell: Bo is reported missing, and begins again. `status` names that way out.

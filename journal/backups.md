# Backups: making one world of copies of different ages

**The problem.** If the last friend out never returns, the world is over. The others have copies, but of different moments. Ada takes a plank from
island A after A was copied, and builds a chest on B before B is. Together the copies have two Adas, and the plank beside the chest. Two Adas are easy, since crossings
are counted. The plank is not: the platform does not know what an item is, and nothing records what a chest was made of.

## The options

**Roll back to a consistent cut.** It is the textbook answer, and needs no help from the game. But a replica has one checkpoint and a few entries, so there is
seldom an earlier state to go back to but the cell's birth. One missing cell would undo every cell that its visitors went on to. Dropped by argument.

**Have each item carry its ancestors.** That loses least. But the dearest item has 16 ancestors, they would cross every border with it, a full cell's avatars would no longer fit one message, and
each new game would have to do the same. Dropped by argument. It is the way to go if outdated cells turn out to be common.

**Keep the newest copies, and empty those that may have been overtaken.** The game needs one call, `salvage`. What remains is to know which cells those are. We ran four rules on
3,000 random sets of copies: six cells, four players, one cell in eight with no copy, and logs that end in entries which were never committed.

| a cell is outdated if | result | things kept, of those in the newest copies | sets that emptied no cell |
| --- | --- | --- | --- |
| another copy has taken a transfer number that it has not sent | duplicates, at seed 8 | | |
| the same, or a vector clock of numbers says so | duplicates, at seed 19 | | |
| the same, or its Lamport clock is lower than that copy's | sound | 51% | 10% |
| the same, or a vector clock of numbers *and epochs* says so | sound | 81% | 21% |

Transfer numbers alone fail because the plank can go from A by way of a cell whose copy is old too, and change hands there. Only something that is carried along
can tell. Numbers without epochs fail because a log that was never committed gives its numbers to other departures.

A vector clock cannot be carried in a world of 200,000 cells. So it is dropped at 256 entries, and the Lamport clock takes over. A large world then pays three
bytes for each transfer, and a small one up to 1.5 kB. The price is a cliff: in a world that has been explored widely, one missing cell empties all that were left before it.
Keeping the newest 256 entries would not help, since the cells that fall off are exactly the old ones. What protects such a world is that each friend's folder has all cells, from one moment.

With 2,500 seeds for each clock, 75,000 sets in all, no rule was broken.

## What we got wrong

- *Using only committed entries.* A follower learns of a commit with the next entry, so a folder that was killed lacks the last saved action. So the tail of the
  newest log is applied. But *always* applying it failed at seed 4: an abandoned entry had built something from an item that really went elsewhere. An outdated cell now stops at its commit index.
- *Forgetting an avatar whose delivery had been taken.* The source still held it, the destination had taken it and sent it on to a cell with no copy, and so it was in a copy but not
  in the world. The property test found that at seed 18.
- *Item ids.* An outdated or missing island would count on from an old number, and make a second item 7.15. A cell that is in no copy cannot even be told to skip
  ahead, so the world has a `generation`, and each one numbers from a base of its own.

## A running world

Stopping the world for a snapshot would need every cell's consent. Instead `backup` reads each cell through its log, as an audit does, and asks again for those that are behind
another, until none is. A round is followed by another only if somebody crossed during it. A transfer can also fall *between* two copies, with the source copied after it and the
destination before. That shows as an avatar that its home knows of and no copy has.

## Thirty friends, nine seats

Making everybody a learner of every group would have each coordinator send every entry 29 times. Copies need not be current to the millisecond, so they are pulled, by the shell, through
the client API. The core does not know of them. A cell changes only while an avatar is in it, so a round asks for those cells alone, and the same search for cells that are behind finds those that
were passed through. Hosted cells are copied too, by hard links, because a peer that says goodbye may be removed from their groups.

Twenty real peers made 17 crossings a second, and two were killed meanwhile. Eight backups took 0.1 to 1.2 s each, and all were whole. Then all peers were killed. Their twenty
folders together lost nothing. But *one* folder emptied a dozen of its 68 cells, which we had not foreseen: its replicas were up to ten seconds newer than its copies of the rest,
though those copies alone fitted perfectly. So rolling back came in after all, as the first resort, wherever older copies exist and no cell goes back more than 300 entries.
(The table above is from before this. Bugs [7](bug-07-newborn-cell-empties-an-island.md), [8](bug-08-copies-miss-letters.md) and [27](bug-27-copies-swamp-uplinks.md) changed this section's design.)

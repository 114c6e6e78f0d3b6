# Bans

## The problem

On a public link, expelling one guest closed the link for everybody. Only those above a guest could do it, it could not end, and a world kept 1,024.

An expulsion is dear because anybody may sign one. It carries its maker's lineage, has a signature of its own, and competes for room with those of other branches.
By calculation 100,000 of them are 16 MB at every peer, and 100,000 signatures to check at each start.

## Where bans live

Only the last was built.

| option | why not |
| --- | --- |
| One more scope of expulsion | The cost above. |
| In the link's cell | It grows with the bans, and a banned key already has its lineage, so it never asks there again. |
| In the banned key's home cell | A login goes straight to the avatar's cell, and a seat asks no cell at all. Each would need one more lookup. |
| Numbered pages, of which the latest version holds | A moderator with an empty disk would overwrite page 0. |
| **Pages that are kept while any ruling in them counts** | Chosen. Merging is a union, and a signer compacts by copying its unfinished page into the next. |

Only the founder and 32 moderators can sign, so no fairness between branches is needed. A ruling names eight bytes of a key. 100,000 are under 2 MB and 1,563 signatures.
In a story of six peers and a newcomer, all had 100,000 within 200 s, and the newcomer played within 3 s meanwhile. Spreading in a large world has **not** been measured.

A dismissed moderator can date a page as it likes, so nothing that it has signed can go on counting. The founder's peer signs its rulings anew.

## Left open

- New keys, and replacing the founder's, came later: see [moderation.md](moderation.md).
- The swarm bans nobody, since the judge does not know of bans.

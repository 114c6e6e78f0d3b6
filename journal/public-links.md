# Public links

## The problem

On real processes, one invite without a limit admitted 3,421 players and rejected the rest. Its cell listed every guest, in the same 128 KB as its maker's invites.
So the founder could never invite again. And `invites` called the link open, since the list did not say that it was full.

## Who keeps the guests

Only the last was built.

| option | why not |
| --- | --- |
| More room | A million keys are 32 MB in one cell's state, which every recruit copies. |
| The list in chunks, or spread over the guests' homes | Nothing reads it. A lineage already proves by which invite a key came, and an expulsion needs only that key. |
| A second kind of invite, `--public` | Whoever posts the default invite meets the same wall, and the links that are out already stay shut. |
| **List the first 40, and nobody after them** | Chosen. Among friends nothing changes. The list's length says that a link is public, so no stored type changes. |

A public link's guest adds no command to the log. It still waits for an entry, which all who apply together share, so that a deposed coordinator cannot admit by a withdrawn link.

An invite with a limit lists every key, or one that applied twice would count twice. Its guests beyond the first 40 have room of their own, so they cannot stop their maker from inviting.

In `benches/one_link.rs`, 50,000 simulated peers came by one short invite to a world of 100, at 20 a second, and left once admitted. All were, and the founder could then invite again.
Admission took 400 ms at the median and 550 at p99, in steps of 50, for the first 5,000 as for the last.

## Company for the first strangers

A stranger asks the near peers that its lookups have met, about seven. The first strangers met almost only the 40 listed guests, who all stand on the maker's island, so they started alone.
In `public_links::strangers_start_in_small_company_…`, 30 strangers took 15 to 24 islands over eight seeds, and in three of those half or more were alone.

Now the peer that lets a stranger in names the four before it, until it has let in 40. By then strangers are half of any sample, and a large launch pays nothing. They take 6 to 8 islands over nine seeds.
One who finds no company waits up to 220 ms for those four.

A peer that has only just been dialled has no round trip in its link yet. Taking that for far gained little: 14 to 22 islands. Timing its answer put a stranger on the wrong continent in two seeds of eight.
The session's own estimate does neither.

## A trap

The first plan changed how `Use` is applied. But a wave that meets the old wall leaves entries that were refused as they were applied. One replica would have them behind its checkpoint,
and another would apply them anew under the new rule, to a different state. So the old command keeps the old rule, and new entries have a command of their own.

## Hosting

With one link, only the founder and a spare machine are outside its branch. So every birth in reach chose them, and no group ever dropped them. Now a branch that has over nine peers in ten has no quota
beyond 90 online, and a candidate from the routing table must be near the key. Simulated, with 500 joining 20 in 30 s, the busiest peer went from 513 of 875 cells to 192, where the median has 12.
Once neighbours were born ahead it had 305 of 1,982. Branches were weighed every ten seconds, in which 170 more had come. Weighing them as soon as the world is large left 218,
where the median has 19, though other changes came between those two runs. The first peers keep five seats of each early cell, since a group moves only until four members are near its key.

In `launch` at half its size one peer had 264 cells, and the next about 148. A parent's coordinator counted itself as a candidate for each child, however far from the key, which is the likely cause.
It no longer does. `launch` has not been run since.

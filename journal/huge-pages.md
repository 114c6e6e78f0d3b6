# Why a turn costs 200 µs, and huge pages

## The problem

A real peer's turn costs about four times what the same turn costs in the simulator, and its profile is flat. Functions that do next to nothing each had 0.2 to 0.5% of it: adding two times, or reading one flag behind a pointer.

## What a cold line costs

A small program sleeps for 12 ms, and then follows a chain of 200 pointers. The median of 300 rounds, on the lab's virtual machine while it was busy:

| the 200 lines lie within | ns a line | the same in huge pages |
| --- | --- | --- |
| 64 KB | 155 | |
| 4 MB, like a peer's heap | 303 | 233 |
| 16 MB, like its code | 420 | 291 |

So after a sleep every line comes from memory, and finding its page costs as much again or more. A turn is some 700 such lines, one after another. That is why no part of the profile stands out.

## The options

One live world of 135 peers ran three variants, a third of the peers each, for 30 s of `evening`. The kernel's work is the same in all, so the figure is all samples over the kernel's. It is good to about 2%.
This was a development build, whose code is spread wider than a release's.

| | samples over the kernel's | |
| --- | --- | --- |
| Small pages | 4.57 | |
| The program's code and constants in huge pages | 4.14 | 9% less |
| And the whole heap, by the C library's own setting | 3.98 | 13% less |

Both are kept (`os/src/huge_pages.rs`).

- **The program** must be linked so that its segments begin at multiples of 2 MB (`node/build.rs`). That is why [an earlier try](wake-ups.md#what-was-not) got no huge pages for it.
  `MADV_COLLAPSE` then worked on ext4 and on tmpfs, for a file that had just been written and for one that was not in the cache. All of the code is then in the page cache, and not only what has run. Peers on one machine share it.
- **The heap** is collapsed only where it fills whole huge pages. The C library's setting needs an environment variable, and rounds each heap up by a megabyte on average. So this gains less than the table's third row.

It needs Linux 6.1, and for the program a kernel that keeps files in huge pages. Elsewhere nothing changes.

## Wrong guesses

- **"It is the number of wake-ups."** What every wake costs is [a quarter of the time](unhurried-work.md#what-stands-in-the-way). The rest is the cold lines of whatever that wake does.

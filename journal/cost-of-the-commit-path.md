# What the guards on the commit path cost

Each commit now notes itself in a small file ([299](README.md#bugs)), and pads its frame to a sector (405). `1e4cb48e` and `34097702`, which has these and the other fixes of 297 to 338, were timed by turns on a quiet machine of 32 cores.
One client sent 1,500 steps over loopback, each after the last was saved. Release builds, with their folders in the machine's temporary directory.

| ms, three runs | `1e4cb48e` | `34097702` |
| --- | --- | --- |
| one voter, median | 0.74, 0.87, 0.82 | 1.29, 1.27, 1.54 |
| one voter, p99 | 1.08, 1.24, 1.33 | 2.02, 1.97, 2.35 |
| five voters, median | 1.76, 1.87, 1.93 | 2.09, 2.06, 2.16 |
| five voters, p99 | 2.48, 2.84, 2.94 | 2.97, 3.09, 3.08 |

The whole run took 16% more processor time. The changes were not timed one by one, and the fixes of 448 and 449 came later.

# Entries to all followers, or to the quickest majority first

## The problem

In `evening` a peer sent 13 appends and 13 answers a second, of about 85 packets. A commit needs four followers of eight. The same traffic is what fills a
coordinator's line when that sags.

## Options

| | |
| --- | --- |
| Every entry to all eight | The simplest, and every entry is on nine disks within a round trip. |
| Rank followers by their links' round trips | Not built. It misses a slow disk and a slow forwarder, which the answers themselves show. |
| **Race them** | Chosen (`group/src/thrift.rs`). A batch goes out with a new entry, and the first four to acknowledge it get the next entries at once. |

The spare is the voter who is first in line to stand. Any other spare would let that voter lose its trial for a short log, and the election would take a turn longer.
For the same reason a voter no longer gives way to a candidate whose log is shorter than its own.

## What it gives and costs

`sim`, 600 peers, the same code but for this, with batches of at most 2.5 s:

| | to all | thrifty |
| --- | --- | --- |
| `households`, two seeds: `packets_per_s.mean` | 83, 79 | 75, 71 |
| `seen_ms.p50` | 162, 166 | 164, 168 |
| Clean lines, a coordinator killed every 4 s: `packets_per_s.mean` | 119 | 113 |
| `seen_ms` p50 / p99 | 132 / 184 | 130 / 182 |
| `failover_ms` p50 / p99 | 1,208 / 1,613 | 1,228 / 1,607 |

**Durability.** A saved action is on five or six disks for up to 2.5 s, and then on nine. Promise 1 asks for five. A cell freezes when five voters go at once, whoever has
the last entry, so the estimate of frozen cells is the same. Changes of the roster, repairs and handovers always go to all, and so does everything in a group of under seven.

**Wrong guess:** that batches could be 2.5 s old. A follower learns that a batch's last entry is committed only from the next batch, and a story that wants a sealed chunk on
every disk within 3 s failed. They now leave at 1.5 s, which saves a little less than the table shows.

## What is left

Copies, not entries, are now most of a peer's packets. At `evening`'s churn we put them at 22 a second with 7 acknowledgments, beside 18 for entries and 8 for probes.

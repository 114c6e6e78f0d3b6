# The overlay: Kademlia when every question costs a handshake

## The problem

A joining player and a sail both wait for a lookup, so its p99 should be under 1 s at 40,000 peers. But a query to a
stranger costs a QUIC handshake: a second round trip and about nine packets. Half of the peers vanish silently every 45
minutes, and upkeep may spend only about 3 packets a second, which is one query every few seconds. Textbook Kademlia,
with 20 contacts a bucket, could not check its table once in a contact's lifetime.

## How it was measured

All numbers are simulated, from one seed, in the crate's own harness (`crates/overlay/tests/net`):

    cargo run --release -p driftmoor-overlay --example measure -- 40000 0 10     # lookups, after 10 minutes of churn
    cargo run --release -p driftmoor-overlay --example measure -- 4000 0 15 2    # and two splits

Round trips are uniform in 20-130 ms, 1% of datagrams are lost, and a pair that was quiet for 15 s shakes hands first.
Packets are a model, not QUIC: six for a handshake and one and a half for a message. No lookups run during the churn,
though real ones refresh a table for free. Each option was a change of one constant or two lines.

## What we have

| | 4,000 peers | 40,000 | 40,000, 5% of pairs cut |
| --- | --- | --- | --- |
| `find_cell`, 7 hosts among the closest 20: p50 / p99 ms | 256 / 536 | 346 / 640 | 351 / 684 |
| the same with 4 hosts, the worst that placement allows | 290 / 667 | 389 / 808 | 391 / 839 |
| hops and queries, 7 hosts | 2.4, 12.6 | 3.1, 16.3 | 3.1, 16.4 |
| `find_cell` by a newcomer, with only an invite | 334 / 727 | 434 / 753 | 449 / 784 |
| `find_peers` | 609 / 1,049 | 734 / 1,320 | 754 / 1,488 |
| its queries | 28 | 34 | 36 |
| upkeep, packets a second, joins included | 2.4 | 2.8 | 3.2 |
| contacts in a table, and how many are dead | 83, 4.6% | 107, 7.2% | 106, 6.2% |

Every `find_cell` met a host, 9,000 of them in each big run. At 80 bytes a contact and 64 for each of 32 absent ones,
a table is about 11 KB.

## How many to ask at once

40,000 peers, 4 hosts. The width is on the way / among the hosts. These ran with the first upkeep settings (below).

| width | p50 / p99 ms | queries | a newcomer's p99 |
| --- | --- | --- | --- |
| 1 / 3 | 565 / 1,424 | 9.4 | 1,674 |
| 2 / 4 | 435 / 958 | 13.3 | 997 |
| 3 / 5, every query in flight holds a place (the textbook) | 454 / 939 | 13.7 | 952 |
| **3 / 5, only the closest candidates hold a place** | 391 / 823 | 18.1 | 795 |

The middle two meet the target with no margin, and cutting 5% of pairs added 57 ms to the last. We pay four or five
queries for the margin. If packets become the bottleneck, 2 / 4 is the first thing to try.

## The table

A bucket is cut into eight slots with one contact each, and the 32 nearest peers are kept besides. Four slots made a
table of 71 contacts with 3.6% dead instead of 107 with 7.2%, but took 3.7 hops instead of 3.2, 444 ms instead of 391 at
the median and two more queries. Its `find_peers` was better at p99 (1,085 ms against 1,323), probably because a
smaller table is checked sooner.

## Upkeep and merging

4,000 peers. A round is one check and one retry. "Merged" is the share of their 20 nearest that peers know, after half of
the world was cut off for five minutes.

| round | earned by a failed check, by a return | packets a second | dead | merged after 5 s, 10 s, 20 s |
| --- | --- | --- | --- | --- |
| 6 s | 0, 0 | 2.3 | 5.0% | 66.8%, 97.1%, 99.9% |
| 6 s | 2, 2 (the first settings) | 2.6 | 4.5% | 99.6%, 100%, 100% |
| 12 s | 2, 2 | 1.7 | 9.1% | 99.4%, 99.9%, 100% |
| 6 s | 3, 2 | 2.8 | 4.2% | 99.4%, 100%, 100% |
| **7 s** | **3, 2** | 2.4 | 4.6% | 99.4%, 100%, 100% |

The avalanche is what merges quickly; the pace of the rounds hardly matters. Its price is a burst of about 70 packets a
second for five seconds. The 12 s round raised the p99 of `find_peers` from 1,040 to 1,414 ms.

A wrong guess: that two earned checks would sweep a table of which half is dead. Two times a half is exactly one, so
the chain only just survives, and 12.9% of contacts were still dead four minutes after half the world had vanished. The
test that showed it passes with three. That took upkeep at 40,000 peers to 3.3 packets a second, hence the 7 s round.

## Not done

Nothing limits how many contacts share one address, and a key costs only a hash to try. A flood of strangers cannot
displace a living far contact, but an attacker who grinds keys can become all of a peer's neighbours.

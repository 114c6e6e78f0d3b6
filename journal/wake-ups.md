# What a wake costs, and waking less often

## The problem

A peer is to take half of `aef3d4e`'s processor time, and wake at most 55 times a second. In live `evening` at 200 peers with cells of 200 KB it woke 150 times, and took 1.6% of a core and 8.3 MB.
[What it sends](peer-cost.md) is one half of that. This is the other: what the process makes of each packet, sync, timer and reply.

| thread | wakes a second | processor time |
| --- | --- | --- |
| The event loop | 105.5 | 79% |
| The log's | 27.4 | 14% |
| The clients' runtime | 14.1 | 5% |
| The chunks', and the one that copies a small world | 2.7 | 2% |

## How it was measured

The machine had several times more work than cores, and no counters of instructions. Two worlds also differ more than two builds do. So **one world ran all the builds,** of 120 to 175 peers, with 34 to 41 on each.
Their loads still differ by up to a third, so a change in computation was judged by the kernel's share of the event loop's samples, since the kernel's work stays the same. That is good to about 2%. Each comparison was run once.

## The floor

A datagram that arrives alone wakes the process, and so does the end of a sync. Some four datagrams in five do arrive alone. So the floor is 0.8 wakes for a datagram and one for a sync:
40 a second at 40 packets and 8 syncs, and 53 at 54 and 10, before any timer or client.

## What was kept

| change | gains by itself |
| --- | --- |
| The event loop's thread syncs the log itself, and leaves the poll to a deputy meanwhile (`node/src/event_loop/threads.rs`) | A sync wakes once, where it woke up to three times. The log's thread went from 23.6 wakes a second to 0.2. |
| The event loop writes to its clients' sockets. Tasks that watch the peer leave a condition with it, in place of asking every second or three. A request for the folder is looked for every 2 s, not every half. | The clients' runtime went from 12.9 wakes a second to 2.7. The three were not measured apart. |
| One heap for all threads | Private memory went from 7.8 MB to 6.1. |
| No read of the socket after a punctual wake by a timer, a sync or mail | About 28 calls a second, by the count of such turns. |
| A peer in a world that is not small no longer connects to itself every 10 s to ask whether it is | About 1% of the profile, beforehand. |
| The lab's library remembers which files are in the folder | Two `readlink` calls a sync, 1.5% of the profile. That was the lab's cost and not the peer's, so a comparison must give both builds the same library. |

Together, for each datagram sent or received: 0.79 wakes and 104 µs before, and 0.56 and 89 after. Busier peers pay a little less for each, and the second set was busier by a fifth, so some of that gain is not the change's.
Only Linux has the deputy. Elsewhere the log's thread syncs, as before.

## Against `aef3d4e`

`f04a1dd7`, which also has [fewer ticks and pings](peer-cost.md#fewer-ticks-and-pings), ran alternately with `aef3d4e` on an idle machine of 32 cores. That was live `evening` at 200 peers and 200 KB for 60 s, with 10 s of settling,
the folders in memory, seeds 8310 to 8312, and the same preloaded library for both. No run had a violation. **Every target is missed.**

| the mean peer | `aef3d4e` | `f04a1dd7` | target |
| --- | --- | --- | --- |
| percent of a core | 1.00, 0.96, 0.98 | 0.98, 1.07, 1.03 | 0.49 |
| wakes a second | 113, 111, 114 | 82, 88, 88 | 55 |
| packets a second | 53, 50, 57 | 60, 66, 71 | 40 |
| syncs a second | 11.6, 11.4, 11.5 | 9.8, 10.1, 10.1 | 8 |
| MB | 6.4, 6.3, 6.4 | 6.8, 6.8, 6.8 | 4.7 |
| `seen_ms.p99` | 178, 172, 184 | 113, 115, 112 | |

At 66 packets and 10 syncs the floor is itself 63 wakes.

## What was not

| tried | result |
| --- | --- |
| Two equal threads asleep on the poll, of which either may sync | 0.63 wakes a datagram, against the deputy's 0.56. While one waits for a processor, the next datagram wakes the other. |
| Fat LTO with one codegen unit | About 2.5% less time, for a build of 13 processor-minutes, much of it on one core. |
| And the 1,431 sampled functions laid side by side | Nothing. |
| No randomised addresses, so that peers share what the processor has learnt of their branches | 2 to 5%. It would only help the lab. |
| The heap in huge pages | About 2%, for 1.3 MB. The kernel gave the code none. |
| Free blocks kept in arrays, so that an allocation reads no cold block | 3%, for 0.4 MB and an allocator of our own. |
| Prefetching the peer at each wake, and the session, link and connection of each datagram | 3%, which is barely more than the noise. |
| `malloc_trim` every 20 s | 0.06 MB. |

## What is left

Turns a second, at about 95 datagrams each way: datagrams 77, syncs 13, QUIC's timers 6.8, the links' 3.8, replicas' 1.3, mail 1.8, and all else 3. Of the 15 by timers, under 3 do nothing.
Slack was not tried: at 40 datagrams a second, 5 ms of it would let one timer in five ride on another wake.

Of the time, replicas take 13% to drive and 5% to step, QUIC 8%, sending 7%, checking signatures 3%, and the allocator, within all those, 10%. No function outside the kernel has 4%.

Of a heap of 4.6 MB, some 2.9 were 130 QUIC sessions, at 22 KB each. A peer has about 34 partners. So 4.7 MB in all needs fewer sessions with strangers, or shorter ones.

## Wrong guesses

- **"It is the code that is cold."** The program has 16 MB of it. But laying it out gained nothing, and most of the hottest instructions are first reads of the peer's own data, in thousands of places.
- **"A sync makes needless `stat`, `readlink` and `pread` calls."** All but one were the lab's. That one checks that the folder has not moved.
- **"A world of 60 stands for one of 200."** There a peer knows fewer than 40 others, so it keeps copies of the whole world, which took 17% of its time. That is worth mending for small worlds, and has not been.

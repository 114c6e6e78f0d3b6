# Routers that do not simply grant a port

**The problem.** Four scripts with imitated routers failed (578 to 581). A spare router took the UPnP request, the outside port moved at each renewal,
one lost renewal ended a lease, and the DHT made 4,100 entries in the router's table.

## One crate, or our own search

| option | verdict |
| --- | --- |
| `portmapper`, which has PCP | Not tried. It searches through `igd-next`, as we did, and that is the cause of 579. |
| `igd-next` with `allowed_gateway_ips` | What we had. That list adds trusted addresses, and filters nothing. It also takes a device's first service, which on a DSL router may be unused. |
| Our own search, and `igd-next` for the requests | **Kept.** About 100 lines. The default gateway is preferred, and each of its connections is tried. |

`crab_nat` already had PCP. Its own order is PCP first, but it falls back only on an explicit answer, so a router that ignores PCP would never be asked by NAT-PMP. We ask by NAT-PMP first.

## What a lease is

The three bugs of renewals had one cause: nothing remembered what had been granted. Now one `Lease` has the port, its end and how it was got. A renewal suggests that port, a failed one
leaves it standing, a port that is called taken is looked up in the router's list, and quitting gives it back.

A router that refuses renewals and has no list still loses the mapping for a few seconds every 20 minutes. No test has a router with a list, so taking back a port that it lists as ours is unproven.

## The DHT

| 125 s of an idle founder, once each | entries at once | source ports |
| --- | --- | --- |
| A node for each round | 4,100 | one a round |
| One node for 13 minutes | 447 | 1 |

The node's thread wakes 20 times a second for as long as it lives, which only announcers pay.

**Wrong guess: that the count of bytes would then be right.** It got worse, at 196 KB of 514. The crate sends a ping beside every query, and a new node writes its record to all
hundred or so that answered, not to twenty. The old guess of a second lookup had hidden the first error.

# Finding a world whose addresses have all changed

**The problem.** A peer could get back in only through addresses that it remembered ([returning-peers.md](returning-peers.md)), and an invite died with
its six. Among a few friends, of whom 30% have a new address at each visit, all of those are soon wrong at once. And a founder behind a home router
printed an invite that nobody could use, and was told nothing.

## One hook

The core does no I/O, so the shell searches, and hands over `Input::Discovered(contacts)`. The overlay sends each a query, and remembers nothing unless it
is answered. A handshake proves the key and the world, so no way of finding needs to be trusted, and none touches a promise.

## What is stored in the DHT

Only the last was built. The others were rejected on paper.

| | who can find a record | what it shows | |
| --- | --- | --- | --- |
| `announce_peer` under a secret hash | Anybody who has seen the hash | Every address, in the clear | Anybody can add more. It has no room for a key, which a dial needs. |
| A mutable item for each peer | Those who know that peer | Nothing | No conflicts. But a lookup for each friend, and an old invite knows none of today's players. |
| A few slots, chosen by a hash of the key | The invited | Nothing | A lookup for each slot, and two friends can still collide. |
| **One mutable item, read, merged and written back** | The invited | Nothing | Writers race. |

The race needs no lock, because rounds repeat. A reader merges every version that any node returns, and whoever is missing from the newest writes again.
Compare-and-swap would not have helped: each node applies it alone. Five who write at once are all there after one more round each (a test in `dht.rs`).

**Who writes.** If all of 40,000 peers did so once a minute, twenty strangers' nodes would each get 670 lookups a second. So a peer announces only if it is alone, or
knows fewer than three peers that are nearer to a fixed key in our own overlay. With ideal tables that is exactly three, in worlds of 3, 30 and 1,000. Each
part of a split world has its own three, so the parts find each other too.

**Where.** A fixed key would let whoever once saw it settle beside it, and list a world's addresses for years. So the key changes daily. That is the first
use of a wall clock, and a wrong one costs only this way of finding. Using today's and tomorrow's keys doubles the traffic, and leaves no special case at midnight.

**The crate** is `mainline`. It turns itself into a server after fifteen minutes, with no way to say no, and wakes every 50 ms. So a node lives for one round, and
the next enters by eight nodes that the last one met.

**A gain that we had not planned.** DHT nodes say where they see us. With that address and our own port in the record, two friends behind routers that keep
ports dial each other, and that punches the hole, with no open peer in the world.

## The local network, and names

We took a broadcast of the same record, not mDNS. `mdns-sd` would announce a service and a host name to every café, and put a second parser in reach of
strangers, and it would replace only some sixty lines. The cost is that there is no discovery on a network with only IPv6.

A host name that travelled only in its owner's invites would miss the usual case, where the always-on machine joins later. So a peer tells its name to
whoever it meets in the overlay. Putting the name in `Contact` was the other way, but that is a fixed-size value in every table, configuration and log.

## The result

Two real peers in network namespaces, both killed and restarted at new addresses and ports. From the restart to the next saved action, in six runs each, at a load of 27 on 32 cores:

| | |
| --- | --- |
| In one house, by broadcast | 1.8 to 2.4 s |
| Each behind the kernel's NAT, through a DHT of five nodes | 3.3 to 3.4 s, and once 6.5 s |

One second of each is the head start of the remembered addresses. The public DHT is far larger and slower, and **nothing here has been tried on it.**

## The founder

Only another peer can prove that a call gets in, and a founder has none. A public STUN server or the DHT could show the outside address, but cannot call back as a
stranger to the game's port. So the founder's router is asked for a mapping at once, and the verdict says what the machine's address and the router's answer show.
It errs towards "cannot": a port that was forwarded by hand is unknown to it until `--advertise` names it.

## What went wrong

- *Handing the overlay a new address is enough.* It was for a partner, whose link retries every address that it has heard of. A newcomer with an old invite
  waited for ever: its link had been made with the dead address, and a lookup's message only notes another. Hence `Links::try_contact`.
- *The crate's test network will do anywhere.* On a public address, the test behind routers failed in five runs of eight. A client keeps only one node for each
  such address (BEP 42), so each peer used whichever of the five had answered it first. The test's nodes now have an address each, and it passed thirteen of thirteen.

## What is left

- The simulator's DHT always answers, in 2 s to a read and 5 s to a write. Those are guesses at the public one.
- Traffic to the DHT is outside the scheduler, since the crate has its own socket. Charging a round to the scheduler afterwards would stall votes for seconds on a low
  limit, so it gets a twentieth of `--max-upload` on average instead. Its bytes are estimated from the nodes that were asked, not counted.
- Two hidden friends meet only when the one who waits next reads the record, which can take a minute. A symmetric router defeats the guess of the port.
- A name is never forgotten, until eight newer ones push it out.

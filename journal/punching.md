# Punching a symmetric router

## The problem

With no open peer, two friends behind routers meet through the DHT only if both routers keep port numbers ([finding-a-world.md](finding-a-world.md)). A symmetric router draws a new port for each
destination, and the ordinary router lets in only a port that it has called. Of five friends who tried with no open port, the one behind such a router never got in.

## How many ports

The symmetric side opens *n* sockets towards the other's one address, and the other sends to *m* ports by lot. Of 64,512 ports, all guesses miss with a chance of about e^(-nm/64512).

| holes | guesses | miss | entries in the two routers |
| --- | --- | --- | --- |
| 1 | 58,000 | 10% | 1 and 58,000 |
| 512 | 512 | 1.7% | 512 and 512, with 512 sockets |
| **256** | **1,024** (chosen) | 1.7% | 256 and up to 1,024. Guessing stops at the first hit, which takes 250 on average. |

Holes are all paid for each time, and guesses only until one hits. So the smaller number goes to the holes. Two friends are called at once, which doubles the holes' entries and not their sockets.

## Who guesses, and when

| option | |
| --- | --- |
| Every lone peer guesses at everybody whom the record names | Most of those are offline, and their addresses may be somebody else's by now. It would be a port scan every 15 s. |
| The symmetric peer's contact has port 0, which means "guess" | It stays in the record for two days after that peer has gone. |
| **A call in the record, which names whom it is for, and which the next writer drops** (chosen) | Each call is answered once, and needs no clock. |

A peer knows that its router changes ports when the DHT's nodes see another port than its node has. It calls three times, for 40 s each, after it is left alone or after an ordinary peer has written the record.
A lone peer behind a router now reads the record every 15 s, where a founder read it once a minute. That is four times the DHT traffic for as long as it is alone.

## Where it lives

In the shell. The socket that was hit stands in for the peer's own towards one address, by the table that a door's WebSockets already use. Teaching `link` about many sockets would have let the simulator run it,
at the price of a socket number in every path. So **the simulator does not punch,** and only the tests across the kernel's NAT cover it.

The core needed one thing. A peer that lets in a symmetric one takes itself for open, stops looking for newcomers, and tells its owner so. Over a punched hole the symmetric peer therefore calls itself a cone.

## Measured

`crates/node/tests/routers/punching.rs`, with real peers behind Linux's NAT, from the guest's start to its being in play:

| version | tries | in play after | within 30 s |
| --- | --- | --- | --- |
| First. The guest starts a second after the founder. | 18 | 6.6 to 35.0 s | 16 |
| With the two changes below. The founder has been alone for 45 s, and reads as seldom as it ever will. | 20 | 6.5 to 23.4 s, median 14.3 | 20 |

Half of the tries had the symmetric router at the founder. The machine's load was 55 to 110 on 32 cores. The ordinary router had at most 1,040 entries, and the symmetric one about 275.

The two slow tries were not caught in a log. Two causes were found by reading, and mended together: a call that another writer had overwritten was not noticed for up to 15 s, and a second hit replaced the first hole in mid-handshake.
A peer now reads again 2 s after it has written a call, and every 2 s for a while after it has first read of a symmetric friend.

**Wrong guess:** that a peer is behind a router if the DHT sees another address than it gives out. One that has had an open friend gives out its public address, so it never called after that friend had gone.

## Not done

- It has met only Linux's NAT, and a DHT of five nodes. The public DHT takes seconds longer to store and read a call.
- The ordinary router must keep the peer's port number, since nobody can see that port.
- A router that remembers unasked packets, and then gives the guess another port, defeats it. Holes with a short time to live would avoid that.
- With the DHT off there is nowhere to leave a call: [235](bug-235-no-open-peer-left-to-call.md).

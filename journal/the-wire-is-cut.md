# The wire is cut once

**The problem.** Protocol 23 talked to 22. That took ten fields that might be absent, a reader that passed over whatever followed a message, a second way to give an order, a second way to collect a
friend's copies, and read marks posted on another's behalf. Each mend that needed a message was also undone by any one old peer, which kept several rows in the known issues.

| option | for | against |
| --- | --- | --- |
| Talk to 23 too | Friends who update days apart can play meanwhile. | Every new message needs a fallback, and no mend of the wire holds until the last peer has updated. |
| **Talk only to 24** | All of that goes. | The updated and the rest cannot play together. |

It was decided by argument. Nothing new was needed for safety: the two sides take each other for offline, and being offline loses nothing.

## Saying who has yet to update

A refused handshake tells little. TLS answers a foreign application protocol with a bare alert, so a dialler learns *who* differs, and not how. One who is called sees the name that was offered, and not who it is.
Partners dial each other, so `link/src/transport/releases.rs` joins the two by address. Neither is proven, and both are only shown to people.

That covers those who are online. For the rest each peer stores the rules with which it last saw each friend, and friends pass that on. A folder of an earlier format has no such entry, so "has never
been seen with this protocol" needs no migration.

A friend who is online with another release may have later play, so `refound` treats them like one who has not given all.

## Tried on real processes

Two to four friends updated one at a time in a random order, after a goodbye or a kill of one or of all, and whoever could wrote in a logbook meanwhile. That was twice each from `aef3d4e`, `1e4cb48e` and `24302c33`.
None of 59 saved lines was lost or doubled. The first log line came from the refused dial, named no release, and held back the one that did for 30 s. Each kind now has its own limit.

The earlier programs cannot be taught to name this one. Their log says that the peer at an address has another protocol version, and to run the same release on both.

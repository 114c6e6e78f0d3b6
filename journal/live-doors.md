# Doors in the live lab

## The problem

The live lab carried only UDP, from one port of each peer. So it refused doors, visitors and `nat = "blocked"`, and `everybody.toml` could not run live.
Three things were missing: TCP on the emulated lines, addresses for the ports of a door's visitors, and a player with no process.

## TCP

| option | for | against |
| --- | --- | --- |
| The kernel's TCP through a TUN device or `netem` | The real thing. | It needs root or a namespace for each peer. The lab needs neither. |
| A proxy that delays each read by the path | Short. | No loss, no queue shared with the home's UDP, and no way to another machine. |
| **A proxy that cuts the bytes into the simulator's segments** (chosen) | One model in both modes. The segments are datagrams to the emulator, so cuts, queues and many machines work unchanged. | No congestion window. The door speaks plain HTTP, so TLS costs its bytes and round trip, but no processor time. |

Only the last was built. Each home has a proxy at its own private address, which tells the lab who calls, and `HTTP_PROXY` is a setting that the peer has anyway.
When a door is killed, the real kernel resets its connections. The home's end of the model is emptied first, so the visitors hear nothing.

## The visitors' ports

The emulator has one port, and shows a symmetric router's ports as 30 addresses. A door has up to 500 visitors. Giving each destination its own 30 would have made every visitor look
symmetric, which the real ones are not. So each door has 1,024 addresses in a block that was spare, and that limits a run to 128 doors.

A door and its visitors talk by their private addresses, and pass those on in hints and when the door forwards. On loopback anybody could then reach them with no delay, and the figures would flatter them.
The shim now gives each peer's sockets a filter that drops datagrams from other homes' private addresses.

# Rationing the processor in the lab

**Problem.** Players' machines are busy with the game, but the simulator's peers computed for nothing, and `live` gave each as much as the machine had.
A script could starve one peer by the datagram, which saw neither handshakes nor signatures, and those are what a crowd's coordinator spends its time on.

**One rule for both modes.** Work of cost *c* uses up *c / cores* of a peer's time. It may run 200 ms ahead, and then waits for at least 50 ms. That is how a quota of the kernel's behaves.

- `sim` charges for datagrams, handshakes, signatures, syncs and logged bytes. Simulated peers share one cache of checked signatures, so each rationed peer has a small one of its own: the charge must not depend on the threads.
- `live` does it in the shim. Control groups would need root. The first try waited in `epoll_wait`, which the event loop never calls: it makes the system call itself. It does read the clock through the C library at each wake-up, so the wait is there.

**The times** are the shares of a live profile of `evening`, divided by its counts. They were not fitted to the runs below.

**Do the modes agree? Not yet within a quarter.** 300 peers, of which three tenths have 0.02 of a core and the rest 0.08, and a crowd of 120. Three seeds, live and then simulated, on 32 shared cores whose host was busy:

| | live | simulated |
| --- | --- | --- |
| `cpu_percent` mean | 2.23, 2.36, 1.85 | 1.37, 1.45, 1.28 |
| `cpu_percent` max | 7.70, 7.73, 7.67 | 7.70, 7.34, 7.82 |
| packets a second, mean | 91, 97, 77 | 83, 88, 77 |
| `others_seen_ms` p50 | 110, 111, 97 | 91, 91, 88 |
| `crowd_seen_ms` p50 | 270, 243, 198 | 522, 1,744, 960 |
| `crossings_refused` | 0.2%, 6%, 0 | 21%, 31%, 16% |

Both hold the busiest peer to its share. But the simulator charges a quiet peer a third too little, and a crowd suffers far more in it.
The likely reason, not tested: a real datagram is dear when it wakes a cold process, and cheap in a batch. So the next try is a charge for each wake-up, and a smaller one for each datagram.
A simulated turn also reads up to 512 datagrams before it is stopped, which at 0.02 of a core is a pause of 1.4 s, where the shim stops a process within a millisecond.

Two of the simulated runs ended with a violation. The one that was run again was a transfer still open after only 15 s of settling, with its avatar safe at the destination.

**The crowd's handshakes** are counted by its coordinator, in a note each second, since a judge on one machine of many cannot ask another's peer. The arrivals are the judge's own count.

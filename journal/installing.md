# One program for three systems, and no terminal

## The problem

The peer built only on Linux, and about 94% of PC players use Windows. Playing took Rust, Node, an open terminal and a 217-character argument.
None of the choices below is a matter of speed, so they were settled by argument and by tests. All that differs is in `crates/os`.

## The proof of a current disk, without `/dev/shm`

The mark must outlive the process, die with the machine, and be in no backup. The last is what makes it a proof.

| option | why not |
| --- | --- |
| A file named after the boot | Restoring the home directory within one boot brings back an old folder *and* its mark, which then vouches for it. |
| A named section of memory, on Windows | It dies with the last process that holds it, which is the very case that the mark is for. |
| No mark | Safe, but after any crash a bare majority would wait for one more voter. |
| **A volatile registry key; POSIX shared memory on macOS** | Chosen. It is lost at a log-off too, which errs on the safe side. |

## What the compiler did not find

The first build failed on 14 Unix calls. These compiled, and were wrong:

- **Windows replaces no file that is open,** on FAT or under Wine, and on NTFS not while a backup program reads it. The log's compaction renamed
  over its own open file. It now closes that first, and carries on in the old log if the rename is refused. Making commits wait for the rename
  was simpler, but would let any reader of the log stall the peer.
- **A datagram longer than the buffer is an error,** and so is an ICMP reply. The event loop took any error for "nothing is waiting", so a stranger could have
  left the socket unread until the next timer.
- **Error 5** is a failing medium on Unix and "access denied" on Windows, where a chunk that could not be read would have been erased as damaged.
- **`[::]` takes no IPv4** unless that is asked for.
- **A console's handler never hears of a log-off** in an interactive program. That takes a window, so there is a hidden one.
- **Timers tick every 15.6 ms** by default, and **a click in the console** blocks whichever thread logs next.

Wine has traps of its own. It binds every loopback address to 127.0.0.1, so the imitated routers collide, and their tests are left out. And it cannot
canonicalise a long path, so those are prefixed by hand.

Once, on a machine with a load of 150, a killed Windows peer came back and its test's client never saw it. Wine's server listed a connected socket of the dead process
among what it had leaked, so the client's connection had neither ended nor lived. That is Wine's fault, but a tunnel can do the same. The Rust client now gives up a
connection that owes it an answer and has said nothing for 13 seconds. The next run leaked a TCP and a UDP socket, and passed.

The tests under Wine can fail. With a registry key that lasts, a fingerprint without times, and a console handler that returns at once, the three tests for those did.
Once, by hand, the archives also played one world together: ARM under QEMU, x86-64 on Debian 11's libraries, and Windows under Wine, with a kill, a restart and a goodbye. And in
network namespaces a Windows founder with the default address found its gateway, mapped its port by NAT-PMP, and was joined from Linux.

## The launcher runs peers as children

Peers inside the launcher would be one process. But a peer keeps its folder locked until the process ends, since its disk threads may still be writing,
and a panic in one world would end the others. As children they are just what the command line runs, and each button is a command that is tested already.

Windows has no SIGTERM, so a child is stopped by closing its standard input. That also makes a *killed* launcher a goodbye, on every system.

The browser is started with an address that other users can read in the list of processes, so that holds a ticket that is good once, and not the token.
A private HTML file that redirects, as Jupyter has, fails with browsers that are confined and may not read hidden folders.
A cookie would go to every port of 127.0.0.1. For the same reason as the ticket, an invite reaches the child in its environment.

The first world lives in the default data folder, and later ones beside it. A folder of worlds would be tidier, but then `driftmoor status` would find nothing.

## Old distributions

| option | |
| --- | --- |
| Building in an old container | Needs a container engine, and another for ARM. |
| Static musl | Runs anywhere, but has a slower allocator and another resolver than every test and figure here. Not measured. |
| **Zig as the linker, against glibc 2.28** | Chosen. One tool for both processors, and it links for macOS too. |

Each archive is about 6 MB. `dist` is not in the tests, since three optimised builds took eight minutes on six cores of a busy machine.

`a_backup_from_either_system_founds_a_world_on_the_other` once gave up on a Windows peer that had printed and written nothing. The same programs and backup then
started 144 times of 144. The likely cause is Wine's: Debian's has no preloader, so Linux's random heap may lie on the address of Windows' shared user data, and Wine
then exits with a message that `WINEDEBUG=-all` hid. Its loader did so in 3 of 15,000 starts, and in none of 15,000 under `setarch -R`. That it happened in that run is
not proven. `xtask` now starts Wine so, and lets that message through. No test was changed.

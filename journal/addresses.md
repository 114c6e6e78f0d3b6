# A peer with several addresses

**The problems,** both seen on real peers in network namespaces.

1. A founder whose router forwards a port to her Wi-Fi address plugged in a cable. Replies then left from the cable's address, and nothing was saved until she pulled it out.
2. A contact held one address, so a friend with only IPv6 could not join a founder who had both.

**Replies.** `quinn-udp` says at which address a datagram arrived, and sends from a chosen one, on all three systems. A socket for each address would have
to follow every change of the machine's interfaces, and was not tried. The source is kept by session and not by peer, so that a new session leaves by the
default route again when the old address leads nowhere (`node/src/udp.rs`). `quinn-udp` also forbids fragmentation, which is allowed again for the sake of tunnels.

**Contacts.**

| option | verdict |
| --- | --- |
| A list of addresses | A contact is `Copy`, and a peer keeps thousands. Strangers would also choose how many addresses we dial. |
| A second field in the encoding | Contacts are in hash-chained logs, digested states and invites, whose bytes must not change. |
| One address in each family, as a third variant of the encoded address | **Chosen** (`wire/src/addresses.rs`). A contact with one address keeps its very bytes. |

A caller dials its own family first, and adds the other when it repeats itself. So a working path costs no extra packet, and a dead one 300 ms.

**What is left.** Two friends with no family in common need a third peer that has both. A cell's record of a player has only one address, beside the rendezvous peer's two.

The tests are `link/tests/stories/families.rs` and `node/tests/routers/addresses.rs`.

## Within the second

A friend's new address was saved with the next second's chores. `marbles`' story of three friends who each restart on a new port takes about a second in all, and hung in 32 of 300 runs: the last was killed
before he had saved the others' ports. It is now saved in the turn in which it is learnt, and none of 300 hung.

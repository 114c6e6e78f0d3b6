# Hidden peers that took themselves for open

**The problem.** In [the first rung](first-rung.md), 963 of 10,000 first audits got no answer in 12 s. They were 944 of 5,221 cells whose coordinator was behind a cone router, 16 of 124 behind
a symmetric one, and 3 of 4,655 with an open one. Some coordinators had no failure, and others failed for a third of their cells.

**The cause.** A peer concluded that it was open if one peer behind a symmetric router reached it directly, or two if it had a rendezvous peer. That outweighed any failed trial.
It then named no rendezvous peer, and its groups preferred it as their coordinator. A stranger reached it only if an indirect probe happened to go through one of its partners.

The live lab shows a symmetric router's ports as 30 addresses, so one punch in 30 between a cone and a symmetric router works. With dozens of such acquaintances, a cone soon lets one in.
The simulator has 50,000 ports, and none gets in. So the lab makes it common. But the rule was wrong for any router that uses a port twice, and for any partner that mistakes its router or lies.

**How we knew.** A live run of 150 peers logged each peer's contact. Hosts' hints were fresh, but some cones never named a rendezvous peer, and others gave theirs up and said `Open`.

| option | |
| --- | --- |
| **More of the symmetric must get in than come through a forwarder** | Chosen. An open peer lets all in, and luck lets in few, however many there are. |
| Count only those to whom we have sent nothing | Not built. The rule exists for an open peer that has moved, which has sent to all its partners. |
| Use the rule only where no open peer is known | Not built. In a small world only the first open peer would learn what it is. |
| Give the lab's routers more ports | Not built. It would hide the fault. |

| live, 150 peers, after 70 s | before | after |
| --- | --- | --- |
| Running cones without a rendezvous peer, of 90 | 14 | 0 |
| Cones that had let a symmetric peer in at some trial | not logged | 40 |
| Open peers that know it, of 31 | not logged | 31 |

On 20 machines, with 2,000 peers and after all their faults, **none of 10,000 audits failed.** Before the faults, none of 1,057 cones took itself for open, and all 462 open peers knew what they were.
At the audit one of 1,047 did. That counts the 19 machines that lasted.

Test: `reach::tests::a_hidden_peer_that_keeps_most_symmetric_peers_out_…`.

## Wrong guesses

- *The coordinator's first rendezvous peer has left.* Audits failed for 19% where it had, and 18% where it had not.
- *Strangers are told an old rendezvous peer.* Of 8,836 answers to lookups, one named a rendezvous peer that had been given up more than 2 s before.
- *The simulator shows it, if strangers ask through the client API.* With 300 peers all 600 audits were answered within 3 s, and with 1,000 all 300.
- *One machine shows the failed audits.* At 300 peers a quarter failed, but that machine was overloaded. At 150 none failed, even with the fault: indirect probes soon meet a partner.

## Not done

- A peer that has just started may have met only the lucky one. After all had lost power, 66 cones took themselves for open, mostly with one let in and none kept out.
  Later trials put 66 of them right, after 17 s at the median and 298 at most. A peer that was hidden in its last run could distrust the rule for as long as it distrusts old holes.
- A router that filters by address and not by port lets in every symmetric peer that it has sent to. By our reading, its peer still takes itself for open. Neither lab has such a router.

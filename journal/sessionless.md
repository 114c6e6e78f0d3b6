# Strangers without a handshake

**The problem.** Among strangers each question was a handshake, and a late handshake brought scouts, who dialled too. That [buried a crowd's coordinator](second-rung.md#the-crowd), and joins were three to five handshakes in a row.

All figures are simulated, with the light model of QUIC. The *small rush* is `rush` with 1,500 peers, of whom 450 come in 15 s. We labelled each dial with the message that caused it.

| the small rush, before | dials in the whole world | to or from a crowd's coordinator |
| --- | --- | --- |
| Lookups | 23,562 | 2,711 |
| Receipts, and the voters' calls ahead of a crossing | 19,665 | 1,195 |
| Who speaks for the cell | 11,254 | 1,608 |
| Scouts | 3,524 | 1,874 |
| All | 65,018 | 8,605 |

The last column includes the small crowds with which such a world starts.

## The floor

Reckoned from the messages' sizes, and not measured.

| what the coordinator sends for one arrival | KB before | now | could be |
| --- | --- | --- | --- |
| Handshakes, of 1.5 KB and four or five packets | 11 | 1.5 to 3 | 1.5 |
| Its lineage and its voters, to the player and the source. A question to a witness | 2 | 2.3 | 0, if followers answered |
| `Reserved`, `Delivered`, the assignment and the session reply | 2.4 | 2.4 | 2.4 |
| The import, in four copies of the log | 7.2 | 7.2 | 3.6, with two |
| All | 23 | 14 | 7.5 |

That is about 25 packets, for 45. A handshake is four operations on the curve and an exchange one, beside about a dozen signatures for the certificates: some 20 of 50 µs each, for 42.
At thirty arrivals a second even the floor is 1.8 Mbit/s. So a host with 2 Mbit/s must still hand over, and those who come meanwhile still wait.

## The design

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#invariants) has it. None of the rivals was built.

| chosen | in place of | why |
| --- | --- | --- |
| An exchange with a little state for 27 s: a key, two tokens, what is unacknowledged | No state at all | Only an echoed token shows that a message is fresh, so without it an offer or a witness's word could be replayed. It also keeps the key for the next message. |
| It lives in the transport, and a list names the messages that may use it | The traveller carries the delivery | That removes one handshake of seven. This removes the same one, and no protocol above changes. |
| A rendezvous peer passes it on, and keeps nothing | A session for hidden peers | Three peers in four are hidden, so most witnesses would have cost two handshakes. |
| An answer is no longer than the padded question. The rest waits for the proof | QUIC's factor of three | No amplification at all. Only a question that somebody waits for is padded, and none of a crowd's coordinator. |
| Whoever knows the world's secret may ask, as it may shake hands. Each message then needs the standing that it always did | Only the admitted | A newcomer's lookups are half of its join, and a lineage with each question would cost more signatures than the handshake. |
| Receipts and signatures go in the first datagram | Voters call ahead | They stay true when they are replayed. So two kinds of warming went. |
| An application, and its answer, stay on a session | An exchange | They hold half of an invite's key, and an exchange has no forward secrecy. |

## What each step gained

One seed, each on top of the last. The parts of a row were not measured apart.

| the small rush | handshakes an arrival | sessions | dials in the world | crossings refused | `cross_ms.p99` | crowd p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 7.4 | 1,274 | 65,018 | 4 of 550 | 5,392 | 497 |
| Lookups, witnesses, signatures and cells' messages need no session | 4.2 | 685 | 46,126 | 3 | 4,992 | 606 |
| Nor do receipts. The coordinator waits for the traveller's call, and ignores scouts while handshakes queue | 2.1 | 540 | 17,078 | 0 | 3,280 | 409 |

## At full size

These are of `d4ca736f`, which still had bug 721 (below) and the crowd's old limiters. **`rush` does not hold on any of three fresh seeds.**

| `rush`, 5,000 peers | handshakes an arrival | sessions | crossings refused | crowd p50 / p99 | its p99 from 50 s on, in steps of ten |
| --- | --- | --- | --- | --- | --- |
| The lines | 1.5 | 1,400 | 0.1% | 180 / 300 | |
| Seed 7201 | 2.5 | 1,001 | 1.5% | 167 / 906 | 217 to 238 |
| Seed 7202 | 3.9 | 1,245 | 2.9% | 206 / 1,052 | 285 to 438 |
| Seed 7203 | 1.54 | 1,013 | 0.19% | 203 / 292 | 260 to 270 |

It was not run before on these seeds. On another it had a p99 of 6,016 ms and 1,265 refusals, where these have 9 to 142. The slow actions are in the first 20 s.
Two, four and five peers were called by the travellers in turn, and the handshakes go with that: each coordinator is dialled anew, draws scouts while it is weak, and then as a standby calls every player.

| before / after | handshakes an arrival | sessions | refused | `cross_ms.p50` | crowd p99 |
| --- | --- | --- | --- | --- | --- |
| 10,000 idle peers, of whom 420 gather in 28 s on ordinary hosts | 12.7 / 1.8 | 1,671 / 555 | 0 / 0 | 602 / 530 | 292 / 229 |
| 300 of 800 behind routers, with 5% of all links cut, who then all leave in 5 s. Seed 7201 | 4.3 / **5.2** | 662 / 530 | 3.6% / **11.5%** | 441 / **900** | 3,000 / **4,528** |
| The same, seed 7202 | 3.9 / 2.1 | 697 / 467 | 0.6% / **3.6%** | 396 / **626** | 2,160 / **2,848** |

**So a rush among half-connected peers got worse (723).** It was not traced, and other work lies between the two builds. By reading, a cut pair now loses two tries before it dials, and a busy coordinator then ignores the scout that it needs.
Both runs of 10,000 ended a second after their last crossings, and each reported two violations, whose kind was not kept.

| `worldwide`, 1,200 peers, seeds 7201 and 7202 | dials in the last 35 s | `join_ms` p50 | p99 | `cross_ms` p50 | p99 | `seen_ms.p99` | mean packets a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 56,942, 55,340 | 1,880, 1,704 | 3,184, 2,712 | 375, 361 | 1,700, 1,576 | 301, 302 | 119, 116 |
| After | 18,226, 16,230 | 1,604, 1,472 | 2,480, 2,656 | 396, 389 | 4,416, 4,848 | 316, 326 | 117, 107 |

The crossings' tail was bug 721. Each of those two runs also reported one violation, whose kind was not kept. A transfer that 721 held up beyond the five seconds of settling would fit, and a rerun of a slightly later build had none.
The median crossing is 20 to 30 ms slower, which was not traced. An exchange with a hidden peer goes round by its rendezvous peer, and that may be it.

### Among 40,000 real peers

A rush of 900 in 30 s failed there, with the same build: 5.8% of all crossings were refused. A strong peer coordinated after 18 s, and then held only 130 to 190 sessions for 46 s.
Two of the first voters had their 2 Mbit/s full for 70 s, and the former coordinator took 60 to 170 handshakes a second.

The cause is known only by reading. Every sailor's lookup, and its source's, ends at the same few peers near the key, whoever coordinates. Their answers of 1 to 2 KB fill such a line.
Once an acknowledgment is 0.4 s late, **the fallback turns each question into a dial,** and that keeps the line full. A host that is backed up also ignores doubting questions, so few hear of the successor.

A mend would have three parts. A question falls back only if nobody else answers either. A host that is backed up acknowledges in the first lane, and names only the coordinator. And lookups spread over the nearest peers.

## Who gets all the calls

In the world of 10,000, dials fell from 1.55 million to 0.50. The busiest dozen peers were dialled 700 to 1,200 times before, and 600 to 1,100 after. Eleven with 3,800 sessions, as on [the second rung](second-rung.md#the-crowd), did not show again.

They were of two kinds. Those near the crowd's key were dialled by lookups and for witnesses, which has ended. The others host the cells that are popular when the world starts: some 230 players ask each voter for a stale view at once, and 320 to 770 scouts follow. That is still so.

## Joins

`worldwide` with 400 peers and 85 joins, one seed. A p99 is the slowest join, so it shows little.

| | `join_ms` p50 | slowest |
| --- | --- | --- |
| Before | 1,460 | 2,856 |
| With all of this | 1,316 | 2,403 |
| Without the first questions going ahead of a newcomer's dials | 1,412 | 2,256 |
| Without the first cell's endorsement of the home as soon as it is found | 1,396 | 2,479 |
| Without a third witness, which was then left out | 1,280 | 2,169 |

The last two come from [far avatars](far-avatars.md). So do second copies of each step, and a successor that takes the way from a repeated action, which were not measured alone. Its calls to the signers are needless now.
Wider lookups, passing the neighbours on and handovers that wait were not tried again.

In 21 traced joins the application left after 270 ms at the median, was answered 540 ms later, and the view came 450 ms after that. The middle part is the handshake with a hidden coordinator, and its rendezvous peer's before it.
A call that went through that peer without a session would save a round trip there.

## What failed

- **Joins first got slower,** from 1,728 to 1,936 ms among 1,000 peers. The question to a coordinator had opened the session that the login needed next. Players now call ahead.
- **The first step moved the storm.** The player and the coordinator now dialled each other at once, and players' late dials brought 654 scouts.
- **Fewer scouts for every open stranger** made cut pairs wait: with routers and 5% of the links cut, the median crossing of a rush went from 514 to 790 ms. That may not have been the cause, since it is still slower. Scouts are now put off only for a peer that has just answered without a session, and a failed exchange sends one at once.
- **A thin line stayed full of handshakes for good (720).** A test of that flipped, and then failed on two seeds of eight with or without the new rule for scouts. One partner had got in, and hearing it kept the estimate of the uplink from being cut. While most partners are missed, only a session that opens now counts.
- **Hidden peers took themselves for open (722).** A sessionless datagram opens the router for its receiver, and the trials of reach knew only of the holes that dials leave.
- **A state ahead skipped entries (721).** That came with other work of the same day. A cell of 8 to 31 players keeps the state in which it foresaw its last delivery. Once a checkpoint had passed that, it went on from the checkpoint's entry with the old state.
  The foreseen avatar lacked two saved actions, no voter would sign it, and the followers finished the transfer after seconds. Among 300 peers the slowest crossing was 6,783 ms, and 1,461 with the mend and the day's other changes.

**Wrong guess:** that 721's tail was the exchanges' doing. Watchers without a link were indeed charged to their coordinator's allowance again and again, and no longer are, but the trace showed the real cause.

## What is left

[Signposts](signposts.md) trace the rush and mend most of it.

- A call could go through a rendezvous peer without a session with it.
- Neighbours, and players around a border, still dial ahead.

# Home routers: calling a peer that lets no stranger in

With three peers in four behind a NAT, `home-routers` missed four of its lines. Partners got by, since both sides dial
each other and scouts find a third peer for the rest. What failed was every *first* word to a hidden peer: a lookup's
query, a knock at its cell, a coordinator's welcome.

Simulated, seed 1, two timed minutes. In two minutes there are only 15 joins at 400 peers, and 32 at 1,000.

| | peers | `seen_ms` p50 / p99 | `saved_within_1s` | `cross_ms.p99` | `join_ms.p99` | `packets_per_s.p50` |
| --- | --- | --- | --- | --- | --- | --- |
| `home-routers`, before | 400 | 134 / inf | 0.9862 | 1,872 | inf | 95.8 |
| `home-routers`, after | 400 | 138 / 200 | 1 | 588 | 1,223 | 79.8 |
| `home-routers`, after | 1,000 | 138 / 198 | 0.99991 | 662 | 1,188 | 74 |
| `evening` (all open), before | 400 | 128 / 183 | 0.99990 | 495 | 883 | 79.5 |
| `evening`, after | 400 | 128 / 182 | 0.99977 | 503 | 920 | 81 |
| `evening`, seed 2, before | 400 | 126 / 172 | 0.99989 | 452 | 841 | 64.8 |
| `evening`, seed 2, after | 400 | 126 / 174 | 0.99998 | 449 | 863 | 63.8 |
| `home-routers` as it landed (`ddaaf0a`), seed 2, three minutes | 400 | 142 / 201 | 0.99985 | 800 | 2,152 | 72.5 |

All rows but the last compare the first version of this work with the code just before it.

Live, with 40 processes, cells of 100 KB and 40 timed seconds on a busy machine, every line held too: `seen_ms` 154 / 216.
`crates/node/tests/routers` does it across the kernel's own NAT.

## How a stranger finds the way

Only the last of these was built. The others were reasoned about, and have no numbers.

- **Only open peers are called: they alone host.** A quarter of the peers would then do all the storing and repairing.
- **Look the peer up by its id, and ask its neighbours.** Contacts stay as they are, but every first word costs a whole
  lookup. It was kept as the fallback for a contact that has gone stale (`link::Output::Seek`).
- **The contact names a go-between by address alone.** It saves 32 bytes a contact, but the transport would have to dial
  without knowing whose key to expect, and a link would need a third kind of route.
- **The contact names a go-between by key and address** (`link/src/hidden.rs`). A call is then the scout that detours
  already had, sent at once and to the right peer. It costs 39 bytes on the wire for a hidden peer and one for an open one,
  and a `Contact` in memory grows from 64 bytes to 116.

A go-between leaves as often as anybody, so each place that keeps contacts needed an answer:

| kept in | when the go-between has left |
| --- | --- |
| partners' links, and so hints | The peer holds two spares, names one as soon as it knows, and tells every peer that it has heard lately. |
| rosters | Nothing is written. Members are partners, and of two who have just met, either's call will do. |
| passports | The player knocks again. |
| neighbours' tables | The peer looks itself up again. |
| distant tables | An open contact displaces a hidden one from a slot, so few are there. |
| invites | The five other contacts are open ones where possible. Of those whose reach is unknown, the go-betweens of most peers come first. |
| anywhere else | The caller seeks. |

The first message does not ride on the scout. It could, and would arrive a round trip sooner, but the receiver could not
tell it from a go-between's replay. `cross_ms.p99` is far within its line without that.

## Finding out that one is hidden

Comparing the address that others see with one's own cannot tell a firewall from an open door, nor a forwarded port from a
closed one. Waiting for a stranger to call costs no packet, but takes as long as it takes, and after a restart old partners
come in through old holes and look like strangers. So a helper has a stranger call (`link/src/reach.rs`). That is the one
thing that an open world pays for: three messages and a handshake when a peer starts, and every ten minutes.

Being hidden adds 30 ms to the remoteness that a peer reports, or 60 behind a symmetric router. Coordinators and relays are
already chosen by that figure, so neither choice had to change. The two numbers are first guesses, and were not tuned. A peer that
has yet to find out reports no handicap, though, and one such was made a relay for good. So relays are now open peers while any is fit.

## Asking the router

`crab_nat` (NAT-PMP) and `igd-next` (UPnP). `portmapper` does both, but brings a network monitor and 20 other direct
dependencies. By default the router is asked only once a peer on the internet has found us hidden, so no test and no local world
ever speaks to one. A founder has nobody to find that out, so its router is asked at once ([finding-a-world.md](finding-a-world.md)). It has been tested against
imitations on loopback, and never against a real router.

## Wrong guesses

- *A helper's acquaintances are strangers to the asker.* Partners share most of theirs, and in a quiet world of 120 an open
  peer still did not know what it was after a minute. The asker now says whom it knows.
- *A peer that is seen at another address than its own is behind a NAT.* An open peer whose address had changed thought so, and in
  a world of five no stranger could put it right, so it refused to be the last go-between. Found across the kernel's NAT.
- *A call that does not come shows a closed router.* Just after a move, an acquaintance's call goes into its old connection.
  The same peer was wrong again. Now a symmetric peer's getting in outweighs that, and a peer without a go-between soon tries again.
  And a miss counts only if the caller has never got in and there is no queue.
- *The address from which a peer reaches its inviter is the one to give out.* A peer with both families gave out IPv6, and
  its friend had only IPv4. Found there too.

## Faults behind routers

The swarm's seeds 100 to 160, with 65% of the peers hidden and without the six founded worlds, all passed. Seeds up to 56, tried
earlier, had six failures to recover and no broken promise. In four, nobody ever joined the founder, as must happen if it is
hidden. In two, a newcomer came while every peer was down, and the invite that the lab then writes names no go-between. Both
have since been mended in the lab, and the swarm draws routers: see `swarm.md`.

## Not done

- A helper that lies can give a peer a wrong idea of its address and its router until its next trial, ten minutes later.
- A contact has one address. A pair without a family in common needs a third peer with both, found by lot.
- Two peers in one house talk through their router if it allows that, and otherwise through a third peer.
- Ports are guessed only where there is no open peer ([punching.md](punching.md)). Elsewhere a symmetric router and a port-restricted one talk through a third.
- A world needs at least one open peer, and the open ones coordinate more than their share.

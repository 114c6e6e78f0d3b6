# 572. False words

| it said | why | now |
| --- | --- | --- |
| Friends cannot reach a founder behind a router | It predates meeting through the DHT. | "May not", with that way in, unless the DHT is off. |
| A symmetric router lets holes be punched | The kind takes two observers. With one, the link assumes a cone, and `status` passed that on. | `reach` stays `unknown`, and `is_hidden` tells of the router. The link still assumes a cone, which costs only a failed try. |
| Online friends are absent | Two hidden peers with no open one cannot tell that from absence. | "Not heard from", and a peer with no go-between says that routers may be why. |
| Two friends must come together | A peer that left early asks for all former voters. "Fewer may do" came after a sentence that denied it. | "Enough of" them, and that one may do. |
| The cause is `unknown` | Cells that wait for their turn have voters enough, and commit nothing. | `queued`, while this peer has a queue and nobody wants the cell. A real stall is told as `unknown` once that has drained. |
| A new game's `act` exits 1 for `unknown` | It had only success and failure. | One function gives both programs their statuses. |
| A pocket is private | The word is the trait's, for what a scene shows. | The guide and the trait say who can read it. |

**Not done:** finding out who left last. Nobody who is online knows.

**Tests.** `routers::a_router_that_only_one_peer_has_seen_…`, `stalls::cells_that_only_await_their_turn_…`, those in `founder.rs` and `reports/waiting.rs`, and the story of marbles on real peers.

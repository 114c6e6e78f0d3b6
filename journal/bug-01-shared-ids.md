# Bug 1: two requests shared one outcome

**Found by** the review at `ac880b5`.

**How it showed.** Six `driftmoor act say` at once, twenty times, with no fault: 120 were told `Saved`, and 103 to 116 were applied.

**Cause.** A request was known only by its id and its action. Clients that waited for one look chose the same id, and both
`Actions::take` and `Passport::recall` took the second for a retry of the first. Answers and events named only the id too, and a
retry of a saved action was refused `id_taken` while another action with its id was open.

**Fix.** A request has a key (`peer/src/cell/request.rs`): its id, and a fingerprint of its action and its client's `nonce`. For a
client that sends no nonce the peer draws half of the fingerprint at the first try, and finds it again for a retry on the same
connection (`peer/src/player/ids.rs`). Petitions, commands, answers and the passport carry the key. An event answers a request only
if no other request of this run can have had its id; otherwise the passport is asked. The loser of an id is refused `id_taken`, as is
a new action with an id too old to remember, and both libraries then take another id. They skip a random few, which only saves rounds.

**What is left.** A client without a nonce that retries on a new connection sends exactly what another such client with the same id
and action would send. No peer can tell those apart. PROTOCOL.md says so, and both libraries send a nonce.

**Tests.** The stories in `requests.rs`, and `clients_that_choose_one_id_for_one_action_are_each_applied_once` on a real peer.

**Cost.** Nine bytes more in each action's command and answer, and four in each of a passport's 40 records: the wire and the disk changed.
The longest message between peers is 18 MiB, not 16, so that the fullest cell still fits in one.
A collision costs a look and a round trip. A request that is sent twice without `retry` is now two requests. The client API only gained
optional fields, so its version stays.

# 300. A fenced peer said `saved` for the other machine's action

**Found by** a tester of the clients (a model), on real processes.

**How it showed.** One key ran on two machines, whose clients used the same id while the old one was offline. Both were told `saved` with one version, and the logbook had one writing.

**Cause.** A player's own event is its acknowledgment, and names only the id. A new login made no event if the avatar was present, so the old run took the new one's events for its own.

**Fix.** The coordinator proposes `Logout` before the `Login` of another run, so the avatar leaves and returns. After either event a player trusts no event until a session reply has reached that version, and asks the session record instead.
`Logout` must name the token just before it, so takeovers of one avatar wait for each other, and for what earlier coordinators left in the log (`coordinator/turns.rs`). The log is applied as before.
A coordinator says in its calls and replies that it does this. Under one of the last release, every outcome comes from the session record.

**Cost.** A peer that crashes and is back within its lease of 7 s now loses its open offer, as a slower one always did. Under a coordinator of the last release each action is sent twice, and is acknowledged a round trip later.

**Test.** `two_machines::the_old_machine_does_not_take_the_new_ones_event_for_the_answer_to_its_own_action`.

**Not taken.** The login in each event would change signed batches, which the last release could not read. An outcome for every action would undo the drafts, and add a packet an action in crowds.

# 21. All nine voters were back, and the cell waited for a custodian that had gone

**Seen.** Five of a cell's voters lost power, and the other four promised to the root. The root then lost its majority for good. The five
came back, and the cell never resumed. Also swarm seeds 2020270320 and 2020270384.

**Cause.** Every world gave promises, and only the custodian could release one. A bare majority cannot know whether a sixth voter has
promised, so it must wait for the custodian or risk a second history. Thaws and promise 4 cannot both hold in full.

**Fix.** The founder chooses. `World::thaws` is false unless `new --thaws` was given. It is in the invite and in the key of the handshake, so
all peers of a world agree on it. Without it `tree::custodians` is empty, and every step of a thaw needs a cell of that line.

**Test.** `thaws::without_the_founders_choice_a_bare_majority_needs_no_other_cell`.

**Cost.** A byte in every invite and profile. In a world founded without the choice, a cell whose voters never meet again stays frozen.

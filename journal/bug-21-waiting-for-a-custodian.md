# 21. All nine voters were back, and the cell waited for a custodian that had gone

**Found by** the review at `ac880b5`.

**Seen.** Five of a cell's voters lost power, and the other four promised to the root. The root then lost its majority for good. The five
came back, and the cell never resumed. Also swarm seeds 2020270320 and 2020270384.

**Cause.** Every world gave promises, and only the custodian could release one. A bare majority cannot know whether a sixth voter has
promised, so it must wait for the custodian or risk a second history. Thaws and promise 4 cannot both hold in full.

**Fix.** The founder chooses. `World::thaws` is false unless `new --thaws` was given. It is in the invite and in the key of the handshake, so
all peers of a world agree on it. Without it `tree::custodians` is empty, and every step of a thaw needs a cell of that line.

**Test.** `thaws::without_the_founders_choice_a_bare_majority_needs_no_other_cell`.

**Cost.** A byte in every invite and profile. In a world founded without the choice, a cell whose voters never meet again stays frozen.

## With thaws

**Narrowed.** A voter that had promised answered no `Confirm`, so five rebooted voters that had never promised could not confirm each other
without the custodian. It now tells what its log holds, which is neither a vote nor an acknowledgment. The model's guard `Silence` allows just that, and
every scene holds, in up to three times as many states. Test: `custodians::a_majority_that_never_promised_needs_no_custodian_though_it_has_rebooted`.

**Not built: durable refusals.** Enough voters that refuse ever to promise would prove that no thaw can happen. But one of them may be an old disk or a twin whose other copy
has promised, so it takes five of nine, and those are a majority that now goes on by itself. Refusals would help only where exactly half of an even number have
promised, as four of eight.

**Open.** A majority that needs a voter that has promised still waits for the custodian. For all it can tell, the absent have promised too, and there is a successor.
Test, expected to fail: `custodians::with_thaws_a_bare_majority_resumes_without_the_custodian_that_some_of_it_promised_to`.

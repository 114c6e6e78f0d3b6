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

**Unavoidable in a group of nine,** or of any odd size: a majority that needs a voter that has promised waits for the custodian. Durable refusals cannot help there. See [the argument](unavoidable.md#with-thaws-a-majority-that-needs-a-promiser-waits).

**Open in a group of even size,** of which exactly half have promised. A group has such a size for a moment while it replaces a voter. Four of eight that refused for good would leave five promises at most, and a thaw needs six.
That was designed and not built. The four who went on would leave their promises at a custodian that has not heard of it, where they would count, with outdated logs, in any later thaw. So the group's log would have
to void them, across cessions and changes of roster, and a mistake there loses saved actions to save a wait.
Test, expected to fail: `custodians::an_even_group_resumes_without_the_custodian_that_half_of_it_promised_to`.

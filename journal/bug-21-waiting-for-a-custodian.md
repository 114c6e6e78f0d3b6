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

**Mended in a group of even size,** of which exactly half have promised. A group has such a size for a moment while it replaces a voter. Four of eight are no majority, but without them a thaw has five promises at most,
one old disk included, and it needs six.

The first design had them refuse for good, and the group's log void the other four promises across cessions and changes of roster. It was never built. Now a voter whose custodian has not released it in six seconds *renounces* its promise
(`group/src/renunciation.rs`). Once half of the voters, all confirmed and unbound, have written that down, it is free. They refuse nothing. The news goes with their messages as a new life does, and with any promise that they give later,
and a custodian does not count a promise beside one that tells it to be renounced. So no thaw has a quorum with it, whichever custodian holds it.

That needs one more rule of the custodian. The best log may be a change of voters behind another promiser's, and a quorum of those earlier voters need not meet the half. So it then demands a quorum of the later ones too.

*The model* has seven new guards, and fails without each. It holds for four voters, also as they come from three or five and go to three or five, with an old disk. A change, a free election and an old disk at once are too much for it: three voters becoming four, and four becoming three, were stopped after minutes with no failure. Two scripted elections stand in.

*Tests,* in `custodians::`: `an_even_group_resumes_without_the_custodian_that_half_of_it_promised_to`, `so_does_a_bare_majority_of_it_that_has_only_one_who_promised`,
`but_nobody_takes_a_promise_back_where_five_of_eight_have_given_one` and `a_promise_that_was_taken_back_counts_in_no_later_thaw`.

*Cost.* The formats of messages, replicas and a custodian's log. A thaw keeps one more roster, and may need one more promise where its best log is a change behind. A promise that was renounced in vain counts only if its voter stays to make it anew.

*One who has renounced is a witness for another.* At first it was not, since the model had one renunciation in a scene, and a tester saw that wait three times. But a witness is unbound, so its own promise was either released,
or renounced before half of the voters. Take the first promise of a thaw's quorum to have been so renounced: its witnesses in that quorum promised afterwards, and tell of it.
The model now has two renunciations, by different voters. With an old disk it holds for four voters without an election, and as they come from three or go to three. With an election, and as they come from five or go to five,
it holds with sound disks. With an old disk those three scenes were stopped after minutes with no failure. Test: `custodians::so_it_does_if_one_of_the_half_has_itself_taken_a_promise_back`.

*What still waits.* A promiser cannot renounce while its log, or that of one of the half, has a change of voters that it has not applied: with an old disk that change may be in force, and a thaw of its voters decided.
Nor can one that has missed any change which one of them has applied, though another promiser may. The model fails without that guard, which it calls `Steady`.
`custodians::so_it_does_if_that_one_has_a_change_of_voters_under_way` and `so_it_does_if_that_one_has_missed_a_change_of_voters` show the two waits, and are expected to fail.

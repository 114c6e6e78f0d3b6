# A large world thaws by default

**Problem.** Only a world founded with `--thaws` thawed, and the choice could not be changed. By `driftmoor-lab durability`, some 500 of 200,000 cells freeze in a year, and all but 7 thaw.
That estimate took thaws for granted. A default world lost all 500, and its founder could not know on the first day that it would grow.

| option | a large world | friends |
| --- | --- | --- |
| The founder chooses ([bug 21](bug-21-waiting-for-a-custodian.md)) | loses 500 cells a year by default | promise 4 whole |
| Always thaw | loses 7 | a bare majority may wait for a custodian |
| An order from the founder turns thaws on | rests on one peer, who may be long gone | promise 4 whole |
| **Each voter decides, by the population that it sees** | loses 7 | promise 4 whole |

**Choice.** Every cell has custodians in every world, and `host/thaw/policy.rs` says what a peer does about them. No format changes, so a stored world thaws once it is large.
`--thaws` stays in `World`, and lowers the size to nine.

**Voters may disagree.** In the thaw model a promise is a step that any voter may take in any state, or never. So every mixture of policies is among the states that it checks, and it needed no change.
The rules that make a promise safe do not look at the size: it is kept, passed on and released in a world of any size.

**Three sizes, not one.** A peer estimates the population from its 32 nearest neighbours, to about a fifth. With one threshold, a world near it would have some voters bound and too few for a thaw, which is the
worst of both designs. So a voter begins a thaw from 200 and joins one from 100. A peer holds a deposited log from 41, so that a thaw which has its promises can end at night. Up to 40 nobody takes any part.

**A wrong guess.** The first test had exactly 200 peers, expecting some of four voters to count more. None did: a cell's voters lie near one key, so they share their neighbours and their error.
A world of 160 to 250 thaws in some parts of the key space and not in others. The test now has 300, and another halves that while a thaw is under way.

**Cost.** From 100 online the voters of a frozen cell ask its three custodians every 12 s. A cell that freezes among fewer than 200 strangers waits for its majority, or for the world to grow.

**Tests,** in `thaws::`: `a_large_world_thaws_without_the_founders_choice`, `a_promise_is_released_in_a_world_that_is_no_longer_large`, and at 90 online
`without_the_founders_choice_a_bare_majority_needs_no_other_cell`. `scenarios/scattered.toml` no longer sets `thaws`. The swarm excuses a wait for a custodian only where the world is large or has `thaws`.

# K51. One voter forges a thaw

**Found by** a review of what a liar can do. **Mended in part:** beside a live group, where the liar votes in the ward.

**How it showed.** A ward's coordinator and two peers without seats promised a blank log that named the three as its voters. In three worlds of 45 peers, each custodian founded a successor within a minute, while the true group ran.

**Cause.** A promised log names its own voters. The custodian did call a thaw off once two hosts had seen a new commit, and that stopped our first liar each second.
But it is the ward's coordinator that makes that commit. In a cell without players it only had to ignore the request.

**Fix.** Before it founds a successor, the custodian asks the peers near the key among which voters they are free to vote: confirmed, not dismissed, and without a promise.
If a majority and one more of some voters name those same voters, and they are at least four, it calls the thaw off. Nothing need be committed, and silence opposes nothing. No log changes, so it holds under any rules.

**The model came first, and refuted our first rule.** A bare majority can oppose a true thaw: two voters who were shed, and a twin that its group has left behind. With one more, `UNOPPOSED` holds in every scene of
`models/tests/thaw.rs`. Those have five members at most.

**Cost.** One small question to each peer near the key, for each thaw that is won. The founding waits up to about eight seconds if four of them are silent, as peers of protocol 22 are.
Four keys near a cell can now void a true thaw in this way, which two could already do by saying that the cell runs.

**Tests.** The first three stories of `forged_thaws.rs` failed without the fix.

## A certificate to wake

Any voter of a custodian could have seats prepared and woken without a commit. `Wake` now carries the signatures of a majority of the custodian's voters, who sign only a founding that their applied state has.
The founder must know the signers, as a cell that takes a traveller does. It adds no timer. Each try gathers signatures afresh, which costs the custodian one entry.

It first came in `9ca4b96c`, and went out again because four stories of thaws failed. That was a wrong guess: they failed without it too.
It stayed out because its test passed with the check of the signers off. The test asked only whether the victim's group had nine voters after eight seconds. It now compares the voters every second, and also runs with the check off, where the forgery must succeed.

## What is left

| hole | shown by |
| --- | --- |
| The ward is frozen, or fewer than six of its nine voters answer the custodian. The same three keys get their successor. | `nor_while_its_group_is_frozen` |
| The liar coordinates a custodian. Its followers check no promise, and nobody else asks the ward. | `nor_if_one_of_those_keys_coordinates_the_custodian` |
| In a true thaw, one promiser's invented log is the best. That takes no second key. | `a_true_thaw_does_not_start_from_a_log_that_one_voter_has_made_up` |
| A lying coordinator changes the voters so fast that their answers differ, or the custodian's coordinator runs protocol 22. | Reading |

**Not tried: voters that must follow by certificates from those whom the custodian knows.** A custodian keeps nothing of a ward that is well, and a replica keeps the certificates of some 64 changes.
What it hears of a frozen ward may come only from voters who were shed longer ago than that. The rule would then stop a true thaw for good, and a timeout would let the liar wait.
It needs each ward to lodge its certified voters with three custodians every few dozen changes. Signed promises would then close the first two rows. The third needs seven promises of nine, so thaws that end today would wait.

# Three cases that no design can mend

In each, two pasts leave the running peers with exactly the same disks, memory and messages. The peers must do the same in both, and that is wrong in one.

## A bare majority with a rebooted member waits

A, B and C vote. C is away, and B has rebooted.

- In one past, nothing was saved that A and B lack. Promise 4 wants the cell to resume.
- In the other, B and C saved an action while A was away, and then B's whole disk went back to a snapshot. Resuming loses that action.

The mark is in memory and went with the reboot. The counter and the anchor went back with the disk. Only C knows. A saved action comes first, so the cell
waits for C, or for the word of B's owner, who does know which past it was.

`old_folders::a_bare_majority_resumes_though_one_of_it_has_rebooted` shows the wait, and is expected to fail.

## A lone voter with nobody in reach

A is the only voter, and no friend answers.

- In one past, A merely stopped. It must open, or nobody could ever play alone.
- In the other, its folder was copied to another machine and played in there, or its whole disk went back. Opening begins a second history.

Copying a folder leaves no trace on the original, and the other machine has no way to write to it. Waiting for the owner at every start would be safe only
until owners learnt to give their word unread. So A opens after its poll, unless something on its machine shows it to be a copy, and `vouch --not-a-copy` on the
new machine says to delete the original. The fork raises an alarm as soon as the two histories meet.

`old_folders::the_original_of_a_moved_folder_saves_nothing_while_nobody_who_knows_better_is_in_reach` shows the fork, and is expected to fail.
`a_lone_voter_that_is_known_to_be_a_copy_waits_while_nobody_is_in_reach` shows the wait where there is a trace.

## Those whom `status` asks for may not suffice

A is online, and B and C, who voted with it when it last heard, are not. `status` is to name friends whose coming starts play, and as few as will do.

- In one past, B and C merely stopped. Either will do, or both if A has been away.
- In another, their machines have rebooted since. One of them and A are then the bare majority of the first case, and both must come.
- In a third, three strangers joined while A was away, and vote too. A, B and C are no majority of six, and A has never heard the name of anybody else who would make one.

A machine that is off tells nobody, and nobody could write to A while it was away. To ask for every voter each time would cover the second past, but would tell four friends to wait for five
more where one will do, and no list can cover the third. So A asks for those who suffice as far as anybody in reach knows, and asks again as soon as one comes who knows better.

`stalls::those_who_are_asked_for_suffice_though_one_of_them_has_rebooted` and `…_though_the_votes_have_gone_to_strangers` show the wait, and are expected to fail.
`they_do_suffice_once_a_peer_in_reach_knows_of_the_strangers_or_of_the_reboot` shows the second asking.

# Cases that no design can mend

In all but [three](#three-that-time-or-a-line-forbids), two pasts leave the running peers with exactly the same disks, memory and messages. The peers must do the same in both, and that is wrong in one.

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
until owners learnt to give their word unread. So A opens after its poll, unless something on its machine shows it to be a copy.
The fork raises an alarm as soon as the two histories meet.

`old_folders::the_original_of_a_cloned_disk_saves_nothing_while_nobody_who_knows_better_is_in_reach` shows the fork, and is expected to fail.
`a_lone_voter_that_is_known_to_be_a_copy_waits_while_nobody_is_in_reach` shows the wait where there is a trace.

## A first machine after a stand-in

A votes alone in one cell, and beside B in another. A dies. A second machine with its key stands in beside B, and quits. A starts without its mark, and B shows it entries that needed its seat.

- In one past, A has only rebooted. Promise 4 wants its lone cell to open.
- In the other, A came back while its friends were away, saved in the lone cell, and its whole disk then went back. Opening loses those saves.

Both have the same disks and messages, whatever the second machine has signed. `twins::nor_if_the_first_has_rebooted_…` and `twins::nor_does_such_a_disk_open_…` show the two. With the mark, the other past has a clone of the disk that ran elsewhere.
Nor can B refuse the stand-in, since a second machine and a wiped first one [send the same bytes](bug-433-second-machine-freezes-cells.md#a-fourth-attempt-sittings).

**This holds only as a trade.** Without the stand-in the lone cell would open in both pasts, as in the section above. So a design that opened here would lose nothing that a lone voter with no evidence against it does not,
provided that it could prove all the evidence to be the stand-in's. Sittings tried that, and had two holes besides. We keep the wait. It does not cover the stalls while both machines run. No second reader has checked this yet.

## Two old disks that seem to have rebooted

A, B and C vote. A and B start without their marks, and nothing on their machines speaks against their folders.

- In one past, the power failed at both. Promise 4 wants the cell to resume, and every voter is there.
- In the other, D took C's place, something was saved, and then both whole disks went back. Only D knows, and none of the three has heard of D.

Even waiting for all voters does not tell the two apart. This covers only old disks that leave no trace, and pasts in which nobody in reach knows better. It does not show that a rule
could not wait for more voters where some are away: that would catch a second old disk among five, and leave a world whose machines have all rebooted waiting for more than a majority and one.
A virtual machine that is restored with its memory is the same case with a pause for the first past. `restarts::nor_do_two_old_disks_that_seem_only_to_have_rebooted` is expected to fail.

## A clock that slows as the cell falls silent

A player has heard nothing for one second by its clock. In one past that was a true second, the next tick is due, and the view must not be marked. In the other it was ten. No packet has come by which to tell.
This covers only a change of rate that the ticks have not yet shown. A milder change needs [longer to be measured](bug-k13-slow-clocks.md), as any does, and deadlines cannot leave room for every one. `slow_clocks::so_does_one_whose_clock_slows_just_as_the_cell_falls_silent` is expected to fail.

## A retry without a nonce

A peer has had one first try, and then two retries on new connections. In one past, one client lost its connection twice, and is promised its outcome. In the other, the last is a second client's, whose first try was lost on the way.
The bytes are the same. This does not cover a second first try that the peer had and forgot in a restart. `requests::nor_is_that_of_a_second_client_whose_first_try_never_arrived` is expected to fail.

## Those whom `status` asks for may not suffice

A is online, and B and C, who voted with it when it last heard, are not. `status` is to name friends whose coming starts play, and as few as will do.

- In one past, B and C merely stopped. Either will do, or both if A has been away.
- In another, their machines have rebooted since. One of them and A are then the bare majority of the first case, and both must come.
- In a third, three strangers joined while A was away, and vote too. A, B and C are no majority of six, and A has never heard the name of anybody else who would make one.

A machine that is off tells nobody, and nobody could write to A while it was away. To ask for every voter each time would cover the second past, but would tell four friends to wait for five
more where one will do, and no list can cover the third. So A asks for those who suffice as far as anybody in reach knows, and asks again as soon as one comes who knows better.

`stalls::those_who_are_asked_for_suffice_though_one_of_them_has_rebooted` and `…_though_the_votes_have_gone_to_strangers` show the wait, and are expected to fail.
`they_do_suffice_once_a_peer_in_reach_knows_of_the_strangers_or_of_the_reboot` shows the second asking.

## With thaws, a majority that needs a promiser waits

Five of nine voters are online, and the custodian is out of reach. One of the five has promised. The other four never have, and would refuse for good.

- In one past, nobody else has promised. Promise 4 wants the cell to resume.
- In the other, the four absent voters have promised too. So has a later copy of one of the four who are online, whose folder is the original. That makes six, and the successor has saved actions. Resuming begins a second history.

A promise is given alone, so it leaves no trace on the other voters, nor on another copy of the folder. To rule out the second past a thaw would need seven promises, and then the same holds
with two promisers among the five. Even if it needed all nine, five who had all promised could not tell. Five who have not promised do rule it out, and they are a majority that goes on by itself.
So the founder chooses, and a world without thaws has no such wait.

`custodians::with_thaws_a_bare_majority_resumes_without_the_custodian_that_some_of_it_promised_to` shows the wait, and is expected to fail.

## A replica from before the annals

A replica returns whose last entry is older than all the elections that its group remembers.

- In one past, it was merely away, and should catch up.
- In the other, it has a second history, with saved actions that are nowhere else. It must be kept, and its owner told.

Any election may begin a second history, so the group would have to remember each, and an image must fit a message. A saved action comes first, so the replica is kept, and never catches up.

It used to raise `forked` too. Now only its own peer raises `uncompared`, and its group replaces the member, as `forks::one_from_before_the_epoch_history_…` shows.

## A new key or a fellow guest

The only known guest of an open invite has been expelled, and the maker's home cell is silent. A key that nobody in reach has met shows a lineage through that invite.

- In one past, it is a friend whom the cell admitted while the signer was away. It must play, and its votes may be what that cell needs to answer again.
- In the other, the expelled guest has signed it.

The two lineages are alike, and only the cell knows. So until it answers, the key waits if the signer had followed that cell in its present run, and plays otherwise. A signer who would rather lose such a friend can expel the whole invite.

`expulsions::so_does_that_of_an_open_one` shows the new key. `a_fellow_guest_who_came_while_the_signer_was_away_is_not_expelled_with_one_who_seems_the_only_one` shows the other past.

## A post that is under way at a login

A letter goes into its reader's mailbox, and a login into the log of the writer's avatar. Those are two cells. The mailbox's cell gets the last message that it needs in order to show the letter.

- In one past, the writer has not logged in since that was sent. The letter must be shown, or no letter ever could be.
- In the other, the message was slow, and the writer has logged in elsewhere meanwhile.

To ask again only makes another message the last. So the login would have to wait until the mailbox's cell has closed the post, or each reading of the mailbox for the writer's cell. Either may be frozen, and promise 4 lets no cell wait for another.
A lease would end the wait only by trusting two cells' clocks. So the post lands as if it had come just before the login, and never after later mail.

A second reader [left three parts open](outside-check-of-doors-and-upkeep.md#the-arguments-for-k10-and-601):

- **One cell** has both in one log. That [is mended](bug-319-fenced-peer-posts.md).
- **The old machine is left guessing.** Were the post first saved in the writer's cell, it would still land after the login, and the old machine could still miss the answer. No request that has left can be sure of one: that is the outcome `unknown`.
- **A door** that is honest asks for the same clearance before each copy, so it is the old machine of this argument. One that does not has altered code, and may act for its visitors while their loans last.

`two_machines::a_post_that_is_held_up_on_its_way_to_another_cell_…` is expected to fail. No second reader has checked those three answers yet.

## A page that only an absent voter has

Six voters thaw a cell, and a page is damaged at all six. No log of theirs can make it again. The only whole copy is on a disk that is off, and nobody can read that.
So any design lacks the page until that voter is back. It can only choose whether the rest of the cell waits too, and waiting shows the page no sooner. The cell goes on, keeps the page's name, raises `chunk_lost`, and fetches it from the voter who returns.
Nothing false is shown meanwhile. More copies would make this rarer, and never impossible.
That holds only if no running peer has the page. So the row now says so, and [those that may have it](bug-k10-a-thaw-leaves-out-a-chunk.md#holders-that-run) are asked. No second reader has checked that yet.

`thaws::a_successor_has_that_chunk_while_its_only_holder_is_away` is expected to fail, and `that_voter_need_stay_no_longer_than_one_who_promises` shows the rest.

## The last entry in a folder

A voter has written an entry, and is then cut off for good. A successor is founded on its folder.

- In one past, a majority had the entry, and its player was told `saved`. The successor must have it.
- In the other, the next coordinator went on without it, and its player was told `unknown`.

The folder is the same in both. So the entry is kept, which `unknown` allows, and the report says `Unsure` (K9). [A second reader](liars-arguments-read.md) has checked this.

## Play that rests on a lost stretch

Cell A's only copy is old. In it Ada has a plank and Bob a brick. Cell B's copy is new: Ada has come from A with a brick, and has built with it. A checkpoint shows the building, and that her satchel is empty.

- In one past, she traded her plank for Bob's brick. With B's later play, Bob must have the plank and no brick.
- In the other, she gave her plank away to somebody else, and made a brick of her own. With B's later play, Bob must have his brick and no plank.

Only A's lost stretch knew. A successor that keeps B's later play and anything of Bob's is wrong in one past, and one that empties his satchel has half a trade in the first.
So if a trade is to be whole or absent, B goes back to before her arrival, and so does all that came of that. What a design can do is keep the lost stretch short: see [fresh sets](fresh-sets.md). No second reader has checked this yet.

## An ingredient that no checkpoint names

An earlier release has rolled cell A back to where a log lay on its ground. Cell B's checkpoint, which that release wrote, has a plank.

- In one past, that log was carried to B and became the plank. It must go.
- In the other, the plank was made of a log that was gathered in the stretch that was given up. The log on the ground must stay.

Such a checkpoint names no ingredient, so the folders are the same. The old world has both things, and so has its successor (K8). This does not cover forks from now on, since new checkpoints could name ingredients.

## Two rival patches of 0.1.0

Two peers each hold an order that 0.1.0 has confirmed, and neither has heard of the other. An order has the tables whole, and does not name the one that it was signed on. A peer keeps only its latest.
One has a plank at 17 ticks and a brick at 30, and the other has 15 and 33.

- In one past, both were signed on 15 and 30. To keep both patches is to have 17 and 33.
- In the other, both were signed on 17 and 33. To keep both is to have 15 and 30.

The two orders are the same in both, so no later program can tell from them what each patch changed. A cell's log that has the earlier order may be left by chance, but need not be. And two patches of one number cannot both hold at all.
Today's program puts patches in sequence before it confirms them, so no new pair arises. `orders::two_rival_patches_…` is expected to fail. No second reader has checked this yet.

## More expulsions than a peer keeps

A peer must know whom to refuse while every cell is frozen, or a frozen cell would either let the expelled in or keep honest voters out. So it keeps the expulsions itself, and in bounded room, since any guest can sign them without end.
That room is full, and one more comes from a guest of a shared invite. A thousand others of that invite have each signed one.

- In one past, those are one attacker's keys. The new expulsion must be kept, or that attacker can stop all expulsions of its fellows.
- In the other, they are a thousand honest guests. Each of theirs must be kept.

The lineages and signatures are alike, so a full set must drop or refuse an honest expulsion in one past. Nor can refusing prevent all dropping: two sides of a partition may each fill the room.
**Where the bound lies is a choice:** 1,024 expulsions, and 1 MB for those of guests, which [bounds what a flood costs](bug-51-flood-of-expulsions.md). A larger one would pass `as_many_are_kept_whatever_their_lineages`, and fail a larger test.
`nor_does_one_who_brings_its_keys_…` shows the two pasts. No second reader has checked this yet.

## An absent voter beside two old disks, and a false word

[The second reading](#the-arguments-read-again) left these of K5 and K6 without an argument.

Four of five voters have rebooted, nothing speaks against their disks, and the fifth is away.

- In one past, the power failed, and the fifth has left for good. Promise 4 wants the cell to resume, and no owner is there to ask.
- In the other, two of the four and the fifth saved an action, and both of those disks then went back whole.

To wait for the fifth would freeze every cell that loses one voter in a power cut, and to wait for a while only moves the moment. So a design must say how many traceless old disks it survives, and with a majority and one that is one. The same goes for a thaw.

An owner's `vouch` is asked for just where the peer cannot tell two pasts apart. So a false one looks like a true one. It no longer counts against a friend's evidence. No second reader has checked this yet.

## Three that time or a line forbids

These need no second past.

- **A goodbye cannot always hand over in two seconds** ([103](bug-103-a-far-goodbye.md), [206](bug-206-only-copy-leaves-without-a-word.md)). A friend who is still copying needs the whole cell first, and 3 MB take 12 s at 2 Mbit/s.
  A far friend needs some round trips, each of which may take most of a second. So the leaver either stays longer, or closes the world. It stays. `votes::that_takes_two_seconds_at_most` is expected to fail.
- **Not each of those who quit at the same moment can open the world** ([17](bug-17-goodbyes-together.md)). If each could, two of them could do so apart, and there would be two histories. One of them could be given all votes, but the
  others would then wait for that one, where now any majority will do. `votes::so_does_any_of_those_who_quit_at_the_same_moment` is expected to fail.
- **Half a minute does not do for a thaw on every line** ([175](bug-175-many-wards-outlasted-a-visit.md)). A log that only one voter has must cross that voter's uplink, and hundreds of them take longer on a thin one. `wards::so_it_will_on_thin_lines` is expected to fail.

## Five that went with rollbacks

These held only while `vouch --accept-loss` could roll a cell back in place. [Successor worlds](successor-worlds.md) replaced that, so a design did mend them, and their tests were deleted.
What remains is [an item that an earlier rollback doubled](bug-273-item-twice-in-a-new-world.md).

### A second loss with no witness of the first

A, the only voter, puts a backup on a new machine whose clock says Monday, and accepts the loss while nobody is in reach. Later B comes, with a history that began from the
same backup, by a loss that was accepted on a Tuesday.

- In one past, Tuesday's loss came first, and the new machine's clock was behind. B's history was given up, and A's must go on.
- In the other, the clock was right. A later gave Monday's history up on Tuesday, on a third machine, and this folder is an old one that must save nothing.

Nothing on the new machine or at B differs. A saved action comes first, so the folder counts as outdated. Its owner knows which past it was, and can accept the loss once more while B is online,
which begins an era after B's.

### A cell whose birth was given up elsewhere

A cell has a majority of its own, and is out of touch with its parent's voters. A player acts in it.

- In one past, those voters are merely away. Promise 4 wants the action saved, and promise 1 wants it kept.
- In the other, they have put back folders from before the cell's birth, and accepted the loss. The cell is of an end that was given up.

So the action is saved in both. It came after the word, from somebody who never gave one, and a second birth would take it back, with every avatar that has come since. A saved action comes first, so the cell stays in use,
like any older cell whose voters did not go back. Among a few friends everybody hosts the parent, and those who have gone on know not to enter it.

### Two witnesses of a child that was never born

A parent has accepted a loss. Two admitted peers say that they host a child that it lacks, and name each other. Then they go offline, and a player needs the child.

- In one past, the child was born in the lost end, and has saved actions. It must wait for its voters, since a second birth would give it two histories.
- In the other, the two lied. The child must be born, or it never is.

Only the lost end knew. A saved action comes first, so the parent takes the child for born. It listens for an hour after the loss and no longer, and never to one witness alone.

### A later era on one peer's word

B is online alone. A, whom B's replica does not name, shows B's player the cell in a later era, and goes offline. Then B's fellows return, with a majority in the earlier era.

- In one past, A was the only voter before B's time, has gone on from a backup, and has saved B's actions. To follow the fellows would take those back.
- In the other, A made it all up. Promise 4 wants B to play with its fellows.

A liar can send all that the honest A sent. A saved action comes first, so B waits and raises `forked`. Its owner can ask A which past it was, and end the wait with `vouch --accept-loss`.

### An item whose departure was given up

A puts back a backup in which B's avatar is in a cell, with an item, and accepts the loss. B and the hosts of the other cells are out of reach.

- In one past, B never left, and this is the only copy of the item. It must be kept, and B must be able to give it away on coming back.
- In the other, B sailed to a cell that has not gone back, and gave the item to C there. That is saved, so C has it.

Nothing at A differs, so B has the item in both. Nor does anything differ at C's cell from a past with no loss, so C keeps it too. The only record that the item had left is in the end that was given up.
The same holds for an item that lay on the ground or in a chest. A search of the whole world could find some such items afterwards, but only to take back somebody's saved action, and not once they have been spent.
So `vouch --accept-loss` says that items may be duplicated. [A new world from the copies](../docs/RECOVERY.md#successor-worlds), which sees all cells at once, has each at most once,
but [may have one beside what was made of it](bug-273-item-twice-in-a-new-world.md).

## The arguments, read again

A second reader (a model) checked these against their rows and tests at `1eaf2d64`. It ran nothing. What a row excuses beyond its argument is an open bug.

**K5, a false `vouch`: not argued, and only partly true.** The section on two old disks never mentions it, and the row's test vouches for nothing.
Where nothing speaks against the folder, the first section's two pasts carry over: a false word looks like a true one.
But `vouch` also opens a *contested* folder, once the friend who objected is away. There the peer has evidence, an earlier release refused, and [two designs](outdated-folders.md) that would prove more were not built.
That part was a choice, and has been [made the other way](outdated-folders.md#no-word-against-a-friends) since.

**K6, two old disks: holds** where neither leaves a trace, and every voter that they know of has answered. It holds for a virtual machine with its memory too, which the row now omits.
It extends to one known copy beside one traceless disk, since the second may merely have rebooted. The section should say so.
It does not cover a group that goes on while a *known* voter is away, as it admits, nor a thaw from six of nine whose two disks went back at different times.
Waiting would prevent those forks. There promise 4 was put before a saved action, the reverse of K99.

**K13, a slowing clock: holds only for a steep slowing.** Any deadline fails for some clock, and the argument shows it for a tenth of the speed.
A quiet cell ticks every two seconds, so it reaches to about 0.4, and covers the 0.3 of the test. That interval is a choice.
It does not cover a milder slowing, or a busy cell, where a tick is overdue in time. Nor does it cover a clock that slowed up to twenty seconds before, which GUARANTEES.md excuses too.
The row's two admitted bugs are listed only under "Beyond any design". Each has an expected failure.

**K15, a retry without a nonce: holds only while the nonce is optional,** and such a retry is promised its outcome. To demand a nonce, or to answer `unknown` on a new connection, would end the false `saved`.
So this is a choice of convenience over a right answer. The row's "or remembers" also excuses a restart, which the argument expressly does not cover.

**K29, cells that freeze for good: the core holds,** though unavoidable.md has no section for it. A majority that is gone looks like one that is cut off and saving, and promise 4 demands the refusal.
That covers a lone voter, one of two, and a thaw's founders. It covers the five holders only where no copy of the best log is left.
A lost custodian is K100's price, and without thaws that cell would resume. Not proved: that nothing thaws below 200 online, that unborn children and new keys must wait too,
that the only way out is a whole new world, that copies are kept only below 40, or the yearly estimate. KNOWN-ISSUES.md rightly keeps the row among the open ones.

**K102, half a minute on a thin line: holds only where the bytes that one voter alone has exceed what its line carries in that time.** No case shown is known to be so.
The test has 300 cells of nominally 1 KB, and its line carries 3.75 MB in 30 s. The 79 cells of 16 KB are 1.3 MB, or 10 s at 1 Mbit/s. Half of the half minute is also a chosen wait.
Both are open, unless the bytes are measured and reach the bound.

**K103, whom `status` asks for: holds for strangers, and fails for a reboot.** That half needs "as few as will do", which is no promise of the brief.
`status` could say "Bo, and Cy too if Bo's machine has rebooted". In a world of three that would suffice, and since [370](bug-370-the-wrong-friend.md) it asks for both there.

**K104, a long goodbye: holds** for a copy that the line cannot carry in two seconds, and for round trips that alone take that long.
It does not show that a friend who has caught up needs [seven round trips](bug-103-a-far-goodbye.md), so that 260 ms is already far. Twenty seconds is a chosen limit, and GUARANTEES.md allows more.

**K105, quitting together: holds as a trade.** Not each can open the world alone, and if one can, a majority without that one cannot. That none can is the side that was chosen.
The row should say so. Its test asks only one of the three, which a design could satisfy.

**K106, without the DHT: holds for the newcomer,** given an invite that goes one way and no meeting place outside. It excuses short groups only for lack of such newcomers.
**For the symmetric peer it fails** wherever a peer that it knows is still at its address behind a port-restricted router. That rests on not guessing ports, which is a choice.
Both arguments are in [235](bug-235-no-open-peer-left-to-call.md) and [279](bug-279-four-voters-among-thirty.md), and not in unavoidable.md, where the table's heading sends the reader.

## The later arguments, read by another

A second reader (a model) checked those that were added since `f4146539` against their rows. It ran nothing.

**601, a post under way: holds** for two cells, and for a door that is honest. The answers for one cell and for the old machine hold too.

**K10, a page that no running peer has: holds for the row as it now reads.** But only the 40 known peers nearest the cell are asked, and `copies/` only in a small world.
A page whose one whole copy is at another running peer stays missing, and a wider search would find it. That is an open bug, and has a row again.

**602, two rival patches: holds.** An order has whole tables, and names no earlier one. A design could still tell the loser's signer that the patch is gone.

**K68, too many expulsions: holds for some bound, and not for this one.** The two pasts cover the fellow guest who is pushed out of a full set.
They do not cover a set that is full at 1,024, as the section admits, while bans have room for 100,000. So `as_many_are_kept_whatever_their_lineages` shows an open bug.

**K5 and K6: the false `vouch` holds. The absent voter holds only as a trade.** The two pasts show that a design must wait or fork, and the first section, facing that, waits.
Here promise 4 is put before a saved action. To wait for the fifth voter, or for an owner's word, would mend it at that price. So that part is a choice, and is among the open rows.

**K13, the clock: holds for the row as it now reads.** What [the mend leaves](bug-k13-slow-clocks.md#the-two-open-cases), a watcher behind a relay, had no row. A session request every three seconds would mend it, so it is open.

**Play that rests on a lost stretch: holds** for a cell that has used what came from there. It does not cover K7's emptying of cells that have not. **An ingredient that no checkpoint names: holds** for an earlier release's rollback alone.
K7, K8 and K63 are rightly among the open rows.

**What followed.** K10 and K13 are mended. Of K6, a voter that was online and only slower [is now heard](several-old-disks.md), and waiting for one that is away is shown there to break the rule that a majority and one more resume.
Of K68, a signer no longer undoes its own expulsions, and [the room is still a choice](bug-k68-expulsions-pushed-out.md#why-the-room-is-not-that-of-bans). No second reader has checked these yet.

## The latest arguments, read by another

A second reader (a model) read them at `6862bed6`, and ran nothing. None of the three shows that no design can end its row.

**K6's absent voter: a trade.** The two pasts are alike at A to D, so no design both ends K6 and lets a majority and one more resume. The table's figures are right.
But that rule is the project's own, and the model's third rule is a design without the fork. So the argument says what ending K6 would cost, and that cost is high. The two seconds for a slow voter are a plain choice.

The model has no time and no queue, so its "all voters online" says less of the peer than it seems to. As read, a peer with many cells began the two seconds when the first majority had answered, but asked the rest only at the cell's next job.
If that came later, it asked them and went on in the same step, and a voter that was online and quick was not heard. The wait must begin when the rest are asked.

**K68: holds in part.** No bounded set that depends only on the facts can tell a guest's thousand keys from a thousand guests. That covers a fellow's expulsion that is pushed out at the bound.
It does not cover where the bound is, or the smaller room for deep lineages. Those are choices, as the entry says. The signer's new check sees only its own peer's set, so an expulsion that it confirms can still be dropped when sets merge.

**433's freeze: a trade,** as its section says. The two pasts are alike. But the loss in the second is one that a lone voter already risks, so a design that opens there would break no promise that is now kept.
That one attempt had holes does not show that all must. The stalls while both machines run have no argument at all, and the row's † should not be read as covering them.

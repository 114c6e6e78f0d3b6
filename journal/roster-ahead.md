# Whose votes count while a roster changes

**The problem.** The `raft` crate goes by a roster once it is known to be committed. Two swarm runs in 55,000 ended with a cell frozen for
good although a majority of its group was running. In both, the coordinator had committed a removal and died before telling anybody.

| seed | the survivors | by the dead coordinator's roster | by theirs |
| --- | --- | --- | --- |
| 38388 | 4, with their marks | a majority of 7 | half of 8 |
| 23118 | 5, all rebooted | more than a bare majority of 7 | a bare majority of 8, which waits for one more |

A promotion has the same window: five of nine, with the new voter among them, are four of eight.

## Options

1. **Say that a group has shrunk only once its survivors know,** and teach the checker that. No code in the peer, but a weaker promise 4, and
   the coordinator would go on acknowledging by a majority of a roster that is by that definition not yet the group. Not done.
2. **Go by the latest roster in the log, as the Raft paper does.** This only moves the window. Four of seven voters that hold a promotion which
   was never committed would need five of eight. Reasoned, not built.
3. **Let a candidate choose either.** Majorities of neighbouring rosters overlap, so we first took this for free. It is not: the model breaks
   it in four steps. Five voters shed one, and the coordinator proposes to shed another. It goes ahead by three and is elected by two, while the
   other three, who do not know that the first change is committed, elect one of their own by five.
4. **Either, with changes kept apart.** Between two changes of voters a coordinator commits one more entry. Who has it knows that the first
   change is committed, and who lacks it cannot be elected. **Chosen:** `group/src/change.rs`.

A repair is a removal, an admission and a promotion, so the admission is that entry and nothing is added. Two removals in a row cost one
more commit. Against that, a removal now protects a group from the moment that it is logged.

## What the model found

`crates/models` lets every candidate choose, and has four new guards. Each has a test that fails without it.

| guard removed | what happens |
| --- | --- |
| an entry between changes | Two coordinators in one epoch, as above. |
| a coordinator commits an entry of its own first | Two of four shed one voter and the other two another, and both pairs elect. It is the known bug of single-server changes. The code always had the guard, and the model had not needed it. |
| a whole majority of the logged roster to confirm a restart | An old disk votes twice in one epoch. |
| neither of two voters goes ahead | The restart rule counts on two voters committing nothing without each other. One of them and a third commit, and the other alone confirms an old disk. |

So one case is left: two voters promote a third, and the coordinator dies for good as the only one who knows.

## What the model could not find

It applies what is committed at once. The code applies nothing before it is on disk, and a member that was asked for its log in between sent a
change and the entry after it without saying that the first was committed. So who had that entry did *not* always know, and a reader with fresh
eyes made two coordinators of it, with one plain reboot. The hole was older than this change, and 31,500 random runs of the group and some
100,000 of the swarm had missed it. An image now carries all that its holder knows to be committed.

## What it changed that we had not meant to

Exactly half of a group can now carry on, if its coordinator had logged a removal: three of six finish it, and are three of five. Those three cannot tell
that from the case above, and the other three can elect nobody. Within 1,500 runs the checker took this for a write without a majority (seed 662). The
new coordinator's disk was full for 0.4 s, so its players were answered before any disk showed the smaller roster. A coordinator that commits a
change which it has inherited now writes the roster down before it applies anything. The live lab reads disks late, so the checker was changed too: see
`changed-tests.md`.

That was meant for a removal that was under way. But a coordinator could also *begin* one after two of four had died at once, and clients saw
half a group save in five trials of ten. Three ways to stop it:

| | |
| --- | --- |
| Shed only while a majority seems alive | One death is always noticed before the other. Not built. |
| Keep the number of voters odd | Every single change passes through an even group, so it needs joint consensus. Not built. |
| **An even group commits an entry that was proposed after the change was chosen** | It is the fence between two changes, moved. One more commit in a repair, which then has four. **Chosen.** |

Promotions need it too, since two of four and a learner are three of five. An odd group does not: less than half of it is no majority of any
neighbouring roster. The model is unchanged, since the code now takes fewer of the steps that it allows. What is left is a voter who answers that entry
and dies within the next round trip. Then a majority has agreed to the change, and the second death is one of the smaller group.

Odd groups turned out to need it as well: see [bug 20](bug-20-late-removal.md).

## Aiming at the window

Ordinary seeds hit it a few times in 100,000, so a clean run of them says little. We took the scenarios that had hit it (seeds 23118, 38388, 61425
and 662, and `failed/goodbyes.toml` from a harsher draw), moved each fault by up to 300 ms, swapped some crashes and reboots, and gave most a new
seed. Before the change 10 of 385 such runs failed. After it none of 3,640 did.

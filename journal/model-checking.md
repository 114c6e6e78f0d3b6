# Model checking: transfers, and restarts while a group changes

Both protocols were written down as rules before any code, and `crates/models` checks those rules with stateright:

    cargo test -p driftmoor-models -- --nocapture     # prints the states and every counterexample

It takes about a minute and a half on 32 cores. The holes below were first suspected while writing the rules
out as a model, and then confirmed by the checker. Each is now a guard, with a test that fails without it.

## Holes in the rules as first written

1. **A majority of the other voters is too few in an even group**, and the first shed makes nine into eight. XABCD
   sheds D. A commits that; B holds the entry without knowing it is committed, and is elected under the old
   configuration by X and D. X comes back on an old disk. A and C are two of the three others in XABC, so they confirm it,
   and the three elect a second coordinator. The two majorities shared only X. Growing from three to four does the same.
   The rule is now *a majority of all the voters, not counting oneself* (in a group of one or two, all the others). That
   is no change for an odd group and one more for an even one.
2. **A more up-to-date log can lack a committed entry.** It is figure 8 of the Raft paper: X holds only a committed
   entry of epoch 1, from the first part of an append, and the first to answer holds a dead entry of epoch 2. Adopting that
   log overwrites what X has applied. X now refuses any log without its committed prefix, and waits for a better one.
3. **The commit index must come with the adopted log.** Otherwise X holds two changes that it has not applied, and
   wins an election among the voters of two configurations ago.
4. **An avatar forgets old outcomes**, after which a late message applies an action again. It now carries a horizon:
   nothing at or below the newest forgotten action takes effect.

**Too few to ask:** an old disk just as three voters become two. The voter that left can be elected with X's old
vote, and X has only one other to ask. A disk from a group of one has none. Both are left to the rollback guard
([restored-folders.md](restored-folders.md)). The model takes it to have noticed the copy, and keeps the counterexamples for when it has not.

## Restarts

Promises: one coordinator an epoch, one history, no committed entry lost. X's disk may be copied at any moment, and a
second process started from it while the first runs on.

| scene | epochs | states |
| --- | --- | --- |
| three voters | 3 | 0.23 M |
| three become two, and settle; one becomes two; two become one, and another comes | 2; 3; 2 | 0.33 M; 2,949; 4,592 |
| five voters | 2 | 2.2 M |
| four shed one (whole appends) | 2 | 2.4 M |
| five shed one; five shed X (from the commit of the change on, whole appends) | 2 | 0.54 M; 0.42 M |
| five shed two (the same) | 2 | 10 M |
| four shed either of two (from the second election on, whole appends) | 3 | 3.2 M |
| two become three | 3 | 0.30 M |
| three become four (from the first election on) | 2 | 1.7 M |
| three become five, while X is away; with the second change in one log (whole appends) | 2 | 2.3 M; 16 M |
| figure 8, five voters | 3 scripted, 1 more | 1.1 M |
| the original catches up with its mark: while a demotion is undone; as three become two; as one becomes two; demoted and back | 3; 2; 3; 3 | 5.1 M; 0.44 M; 3,018; 0.13 M |

A candidate may go by the change in its log: `roster-ahead.md` has the four guards of that. Run once before it could, and too slow to keep: five shed one with three epochs holds in 30 M states, with partial appends in 2.8 M, and
from the proposal on in 6.6 M. From the proposal on *and* with partial appends, it was stopped at 16 M with no failure.

| guard removed | what happens |
| --- | --- |
| confirmation | One of X's two processes acknowledges an entry, and the other votes for a member that lacks it. |
| not counting oneself | X and A commit. B alone confirms X, and elects it without the entry. |
| later configurations | XA becomes XAB, and X and B commit. A alone confirms X, and elects it. |
| the crash vector, or voiding what the old life said | A holds the old X's acknowledgment. B, C and D confirm X. Then B acknowledges too, so A commits, and C and D elect X without the entry. |
| adopting the log | X and A commit. X hears from both others but stays behind, and B elects it. |
| taking the epoch, or "already voted" | X votes twice in one epoch. |

The crash vector needs five voters to show: with fewer, X has to ask the coordinator itself.

**Left out.** Groups above five. More than one restart, so lives are one bit, and how they are numbered is not checked.
Others that are unconfirmed at the same time. Snapshots, read indexes, fsync, and any delay between commit and apply. A
request and its answer are one step, so a slow answer is covered and a slow request is not. A coordinator's first entry
stands for all actions. Without symmetry, and without dropping commit indexes and acknowledgments that cannot matter,
three becoming four alone was 7.3 M states.

**Argued, not checked.** "Unconfirmed" must itself be on disk, or a second restart skips it. A replica with no
configuration has no others, and must not count as confirmed. If a life travels without its nonce, gossip can outrun the
asker and have it refused for ever; an ordered pair of counter and nonce avoids that.

## Transfers

Promises: an avatar is in exactly one place, an action takes effect at most once, a refused one never does, and from
every state all transfers can finish with no player present. One avatar and five crossings between two cells is 115,665
states; two avatars and four crossings is 14,697 between two cells and 70,995 among three.

| guard removed | what happens |
| --- | --- |
| Depart checks the outcomes | A late Reserved moves a player who was told "refused". |
| Abort checks the outcomes | The avatar crosses and returns, and a deposed coordinator's Abort refuses the saved action. |
| outcomes travel | It crosses and returns, and a replayed Reserved sends it over again. |
| "refused" only from the record | An Abort that finds the avatar gone is reported as a refusal. |
| the taken set, or the floor | A replayed Deliver makes a second avatar. |
| the floor is the lowest open number | Transfer 1 overtakes transfer 0, which is then taken for a duplicate, and lost. |
| forget only after Delivered | One lost message loses the avatar. |
| answer duplicates | One lost Delivered leaves the transfer open for ever. |
| Arrive needs no reservation | The reservation expires, and the avatar never lands. |

**Left out.** A cell is one correct log, which is the other model's business. Coordinators do not appear: any message or
proposal may take effect at any later time, any number of times. An avatar remembers two outcomes, and carries nothing else.

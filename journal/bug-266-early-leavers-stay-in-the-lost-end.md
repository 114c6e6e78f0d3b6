# 266. An accepted loss did not reach an early leaver while the later leavers stayed away

**Found by** a developer, who varied the scene of [bug 268](bug-268-loss-misses-early-leavers.md).

**How it showed.** Friends said goodbye one by one, Ann last. She went back to a backup and accepted the loss. An early leaver came back, and stayed a learner of the lost end.
Nothing was handed to it when Ann said goodbye.

**Causes.** It needed the word of half the voters of its roster, which was long out of date, and they might never return. And it asked them only once one of them had spoken, which a voter
that has been recruited afresh does not do by itself: the calls are for a seat that it no longer has.

**Fix** (`host/given_up.rs`).
- Among friends, a learner that has had no coordinator for ten seconds hears any one of its voters. No majority needs its copy.
- Anybody's word makes a replica ask its voters, at most once in four seconds. Their words count only until it next has a coordinator.

**Tests.** `early_leavers::`, with 4 to 12 friends.

**Cost.** One lying voter can have such a learner set its copy aside, as it could before in two steps, by seating it in a false group first. So can a stranger who misleads a voter that holds no log which names the learner.
A friend who lost power with a vote still waits while a majority of its roster is not known to have gone on, since those may save actions of their own.

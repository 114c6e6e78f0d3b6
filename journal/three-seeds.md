# Three seeds that did not recover

It goes on from [more-fresh-seeds.md](more-fresh-seeds.md). Nothing was lost in any of them. All three are kept in the swarm's `failed/`, and each story was seen to fail without its fix.

## A seat that was taken back spoke against its own disk

**Seeds 1050010442 and 1050010769.** A peer lost its disk. A stale member then gave it back a seat of long ago, in a group that had gone on. Such a replica is outdated from its first moment, and its poll
found later entries, as it must. The peer took that for a sign that the *disk* was old, and contested every replica that was unconfirmed. One of those was a lone voter, and waited for its owner.
In the other seed it was the witness that a wiped voter needed.

**The fix.** A replica that is already known to be a copy or outdated says nothing of the others. If the whole disk was known to be so, they were all doubted then, and more gravely.

**The cost.** If that disk is later rolled back unseen, one cell fewer can show it.

**What is left.** A replica that is only contested still contests the rest after each restart. It may have been contested by itself, just before a crash, and then the others have yet to hear.

Test: the group's `restarts::nor_if_the_replica_is_known_to_be_older_…`.

## A voter that was behind asked fellows who had left

**Seed 50010143.** Five voters had become three, of whom two ran. One of those had missed all that. The other's snapshot had arrivals that no voter of the old five had signed or endorsed, so it doubted them,
and asked the old five. The coordinator was elected, and resigned, every five seconds.

| option | |
| --- | --- |
| Take any arrival from a peer that the majority needs | [A liar could invent avatars](forged-entries.md#what-a-second-reader-found). |
| **Vet by the latest certified configuration** | The member has checked those certificates by then. It trusts whom it would trust once it had caught up, and nobody else. |

Test: `forged_entries::members_who_are_behind_take_an_arrival_…`.

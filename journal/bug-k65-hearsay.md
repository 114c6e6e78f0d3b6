# K65. What any invited peer can do by hearsay and cheap keys

**Found by** reviews of what a guest can do. **Not mended.** Most of it is an open bug.

**What no design with open membership can do.** A guest's 4,400 keys look like 4,400 friends, as in [K57](bug-k57-a-coordinators-own-guests.md). They can fill any finite room that is open to their branch, though room could be kept for other branches.
Nor can anybody check a promise to stay online, since it is about the future.

**Not covered.**

| harm | what could be done |
| --- | --- |
| One chosen home is shut | A full home could pass new keys on to another. |
| A claim to be always on takes the only vote | Both of two could vote unless the owner agrees. Either one's crash would then stop the world. |
| A rebooted lone voter waits for its owner | It could heed only what it has signed itself, and would then miss some true old disks. |
| False `forked` alarms | Signed entries would let an alarm carry proof. |
| A thaw is delayed, or its promises are voided | "It runs" could need a certificate. |
| False contents for unborn cells, filled disks and false seats, among friends | The parent's certificate of the birth could be asked for: see [K52](bug-k52-false-founders.md). |

**Test.** `unguarded::a_friend_raises_no_false_alarm` is expected to fail. No test shows the other rows as failures.

**Tried, and not kept.** An alarm needed two tellers. In a second attempt, none was raised while the replica had a coordinator. Each ended the false alarm, and each failed `two_histories::a_host_whose_log_is_too_old_to_compare_tells_its_owner`.
That test demands an alarm for the very message that this one calls false. So the message needs a proof.

# Rulings belong to one world

**Problem.** A follower brought the old world's bans, expulsions and takeover into the successor, unless they were known to be later than its founding. Each rule for "later" bred a bug:
[443](bug-443-follower-undoes-orders.md), [468](bug-468-later-ruling-drops-earlier-bans.md), [469](bug-469-old-worlds-expulsion.md), 504, 506 and 507. Four expected failures were left.
The cause is common to all. Nothing that an absent signer has seen follows from the founding, so only a clock could tell what she meant for the old world alone.

| option | result |
| --- | --- |
| Bring what is dated before the founding | Tried in 469. A wrong clock, or a shared page, silently lost bans. |
| Bring all but what a friend whose folder was collected has dated later | The last design. An old world could still expel a successor's player. |
| Bring nothing, and say nothing | A successor from an old backup would silently let a troll back in. |
| **Bring nothing, and list what is missing** | Chosen. A person decides what no clock can. |

**Design.** The founding takes the order, pages and expulsions of all its sources, as before. A follower keeps the old world's in one record, which nothing heeds (`succession/left_behind.rs`).
`bans` lists the difference. A follower's peer sends it to those of the staff whom it meets, with the signatures, so a guest cannot invent an entry. `renew` signs the chosen bans and lifts anew, and publishes the chosen expulsions.
A takeover is signed anew by its heir, on request. Before, that happened by itself, so an heir who had taken over the deserted old world deposed the successor's founder by following.

**Deleted.** The parting date and its givers in the news, the follower's poll, the pages that were held back, and the peer's own orders. Thirty lines still read an earlier release's record.

**Cost.** A ban that only a follower holds does not count until somebody renews it. A follower keeps the old world's bans in memory beside the new.

**Left (660).** The signatures still name the tree of invites and not the world. A successor's founder may be of no staff and cannot sign anything anew, so a successor must accept pages that were signed for its ancestor, and an order's encoding is final.
A member with altered code can therefore still carry a genuine ruling of the old world's staff across. To stop that, the successor's secret could commit to a list of what its founding took.

**Tests.** `followers::` and `losses::a_takeover_that_only_a_bystander_holds_…` on processes. Two of them were the expected failures of 469.

## 660, looked at again

Nothing was built. It takes a member with altered code, and a true ruling of the old world's staff.

| design | what stands in its way |
| --- | --- |
| A successor's founder signs each ruling that it takes along | A ruling has no room for that, and an order's encoding is final. |
| A successor takes no inherited ruling that is dated after the latest that its founding took | An expulsion has no date. |
| Staff who have heard of a successor sign for their own world alone | It misses those who have not heard, and no later successor could take their rulings along. |
| A successor's secret has the hash of its founding's order, and of a list of its other rulings. All else must be signed for the successor | It would end 660 for new successors. But a newcomer must fetch that list, of up to 45 KB, before it can believe any inherited ban, and what followers leave behind needs the old check beside the new. |

So a design can mend it, and it stays among the open bugs of altered peers.

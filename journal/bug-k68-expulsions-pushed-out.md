# K68. Expulsions were pushed out (mended in part)

**Found by** a reader of the code, which is a model. See also [252](bug-252-fewer-expulsions-were-kept.md).

**How it showed.** The founder's expulsions of 84 guests with long lineages were not all kept. A guest with 1,024 keys, each by an invite of its own, pushed out a fellow's.

**Cause.** The limit on lineages is there against guests, but counted the founder's too. And weight was summed by invite, but not by inviter.

**Fix.** The founder's lineages do not count, and each peer above a signer is charged for all its invites.

**Cost.** A founder can make the record 13 MB long. Beyond the limits, a peer of protocol 22 keeps another set.

**Tests.** `all_of_the_founders_are_kept_whatever_their_lineages_and_leave_the_others_their_room` and `a_guest_who_makes_an_invite_for_each_of_its_keys_does_not_push_out_what_a_fellow_signed`. Both fail without the fix.

## What is left

- **Guests' expulsions in a deep tree.** To keep any 1,024 is bug 51 again. An expulsion that carried only its signer's lineage would help, but protocol 22 could not check it, and 1,024 deep signers would still overflow.
- **Keys by the same invite.** Each guest can sign for more. A thousand such keys are the same facts as a thousand honest guests, so no bounded set that depends only on the facts can keep the right ones.

Each has a test that is expected to fail.

## A signer undid its own (1001)

With the set full, `expel` confirmed, and either that expulsion or an earlier one of the same signer was dropped. No argument covered that: the signer knows which past it is in.
Its peer now tries the expulsion on a copy of the set first, and refuses with advice if anything that it has signed would be lost. Another signer's may still be pushed out, or whoever filled the set could stop all expulsions.

**Test.** `expulsions::an_expulsion_that_would_undo_one_of_its_signers_own_is_refused_and_another_signers_is_not`. It fails without the check.

## Why the room is not that of bans

Only the staff can fill the room for bans, and a ban is 20 bytes. Any guest can fill the room for expulsions, and with keys of its own it looks like any number of honest guests. So the room is also what one guest can make every peer keep, check at each start and fetch on joining.
These were weighed by calculation, and none was built:

| option | why not |
| --- | --- |
| 100,000 | With their dates they are over 30 MB before any lineage, or 45 minutes at the rate at which a peer passes them on. A newcomer would spend its session without knowing whom to refuse. |
| 8,192 | The same row with another number. Each merge ranks the whole set, and again for each that it drops, so a flood would cost every peer over eight times the processor time. |
| No limit on lineages | 13 MB from one guest: [bug 51](bug-51-flood-of-expulsions.md). `as_many_are_kept_whatever_their_lineages` asks that 5,120 links be kept, and `lineages_that_share_nothing_…`, which guards against that bug, that about 5,050 not be. |
| Refusing whenever anybody's would be pushed out | One guest then stops all expulsions but its own. |

So the number is still a choice. A far larger one needs a set that is stored in pages, compared by ranges and ranked step by step, and still has the same two pasts at its bound.

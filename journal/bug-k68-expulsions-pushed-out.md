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

# Bug 43: a stranger had the only copy of a world marked as old

**Found by** the review at `ac880b5`.

**How it showed.** A peer with a withdrawn invite answered a rebooted lone voter's poll from a log of its own. The folder was marked as old, on disk, and
each further answer voided `--accept-loss`. Once the stranger had gone and the word was taken, the owner still could not play.

**Causes, and fixes.**
- An answer to a poll needed no lineage. It now counts only from an admitted peer.
- A claim voided the word for ever. An admitted guest can lie too, so a word that is given again stands against a peer that voided one twenty seconds
  before, unless a log is on its way here.
- A search asked the peer's own replica only in its first round, so hearsay from before the cell opened was never corrected. It now asks in every
  round while the route is hearsay.

**Tests.** In `old_folders`: `a_peer_that_was_never_admitted_cannot_have_the_only_copy_taken_for_an_old_one`,
`a_guest_who_only_claims_a_later_log_cannot_void_an_owners_word_for_good` (gone since `ef464858`), `hearsay_from_before_a_lone_voter_opened_does_not_keep_its_own_player_out`.

**Cost.** An expelled friend, or one that has lost its lineage, no longer warns an old copy. An admitted liar can still make an owner give their word twice.

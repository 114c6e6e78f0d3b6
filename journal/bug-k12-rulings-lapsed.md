# K12. A dismissed moderator's rulings lapsed until their copies had spread

**Found by** the developers, as a known limit.

**How it showed.** Seconds after a dismissal, a peer counted only some of the moderator's 3,000 bans.

**Cause.** The order made every peer drop the originals at once. Four pages of copies are pushed, and the rest are fetched at two buckets a second.

**Fix.** A peer keeps and heeds what it holds of an outgoing signer, outside its digest (`lineages/bans/outgoing.rs`). The founder signs a tally of her rulings. The originals go after 15 s at the earliest, once the peer holds that many and has found another with nothing more. An heir adopts them if the founder left before her copies had spread. No page now ends between a ban for a time and its reach.

**A failed attempt.** The tally was at first sorted among the copies, so it was not pushed. With the founder gone, 249 of 3,000 bans were left after 20 s. It is now last, and also goes with the order.

**Cost.** One ruling for each founder, one record, and one page with each order that is passed on. An `--undo` by a founder of protocol 22 takes 15 s or more to hold.

**Tests.** `dismissals::many_bans_hold_without_a_break_…`, which failed before, and the three after it.

**Left.** A ruling that no peer in reach holds at the dismissal is lost. It has the same bytes as one that the dismissed key signs later and dates back, so no peer could tell them apart. By reading: after `--stolen` the undo voids the old key's approvals before all their copies have come, and peers of protocol 22 drop the originals as before.

# 487. Bans that a founder of protocol 22 undid came back

**Found by** a tester (a model), on real processes. It came with the fix of [K12](bug-k12-rulings-lapsed.md).

**How it showed.** She ran `dismiss --undo` and appointed that key again. Its bans returned for good, if an updated peer had run for under 15 s in between.

**Cause.** Such a founder signs no undo. A peer keeps an outgoing signer's pages, and the appointment made them count and spread again.

**Fix.** Those pages go when their signer is a moderator again, also when they are read from disk. They stay only while the founder's tally shows that copies are missing.

**A failed attempt.** With only that, the tester's case `away` still failed. A peer showed such a page to the key that it bans, which may know of the appointment already. It now shows none, nor in answer to a question about an approval.

**Cost.** If such a founder dismisses without `--undo` and appoints again at once, rulings lapse until her copies have come, as they do in her release.

**Tests.** `bans::tests::what_a_founder_of_protocol_22_undid_…`. `a_ban_whose_copy_is_on_its_way_…` guards K12.

## Left

The tally does not say whose copies are missing. So the bans still return if the founder has updated and dismissed another in between, and a peer that still has the old pages has her tally but not all her copies. `nor_does_it_at_a_peer_that_lacks_…` is expected to fail. By reading, they also return if the dismissed key takes the world over before its pages have gone.

## Since protocol 24

No peer of protocol 22 plays with these any more, so the scene cannot arise, and its expected failure is gone. The fix stays, for what such peers have stored.

# 488. An invite that protocol 22 made after an expulsion did not pardon

**Found by** a tester (a model), on real processes. It came with the fix of [354](bug-354-older-invites.md).

**How it showed.** With three expulsions, a key was refused by its new invite. With twelve, 4 of 12 were.

**Cause.** Such an invite has a filter and no date. Any bit of an expulsion that had since been dropped voided it. And all stamps counted as possible causes of a false hit, even the expulsion's own.

**Fix.** An expulsion's stamp and the later ones now count as evidence for the invite. Only records that are wholly in the filter count against it. Bits that nothing explains void it only if the chance that they hide a false hit is 1 in 1,000 or more.

**Cost.** An older undated invite can pass with up to about that chance, once expulsions that its maker knew have been dropped.

**Tests.** `expulsions::tests::an_undated_invite_pardons_though_…` and `…_the_twelve_before_it_and_none_after`.

## Left

If an expulsion and its stamp set no new bit, the filter is the same before and after. Such an invite is refused, or 354 would be back. By calculation that is 7% at the twelfth expulsion, and more later. So is a filter with the bits of two or more expulsions that the peer does not have. An invite from an updated peer works. `an_undated_invite_pardons_after_any_number_of_expulsions` is expected to fail.

## Since protocol 24

No peer of protocol 22 plays with these any more, so the scene cannot arise, and its expected failure is gone. The fix stays, for what such peers have stored.

# A repeated takeover accused the first key

Found by a tester, which is a model.

**How it showed.** `recovery use --stolen`, given twice for a second key, banned the honest first key and undid its expulsions.

**Cause.** The request meant another key once it had succeeded.

**Fix.** `--stolen` always means the key that this one replaces or has replaced. The declaration has a flag of its own, `--first-key-stolen`.

**Cost.** One more kind of request.

**Test.** `dismissals::a_takeover_from_a_second_keys_thief_…`.

# 359. A second `expel` closed the public link

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** The repeated command closed a link by which that key never came.

**Cause.** A whole key that matched no listed guest who was still in was taken for a guest of every public link.

**Fix.** Such a key is refused. An unlisted guest takes `--link`.

**Cost.** That option.

**Test.** `cli::invitations::a_key_that_a_public_link_does_not_list_…`. The tester's script holds.

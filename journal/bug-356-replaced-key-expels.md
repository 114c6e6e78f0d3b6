# A replaced first key expelled the new founder, beyond remedy

**Found by** a tester, which is a model, in a check of invitations and moderation.

**How it showed.** After a plain `recovery use`, the old key expelled two players, and no `--stolen` undid that.

**Cause.** Only the takeover that replaced the first key could declare it stolen.

**Fix.** The founder can run `recovery use --stolen` herself at any time, which means the first key. And the peer of a replaced first key refuses to expel, or to withdraw another's invite. A theft of a later key does not declare the first one stolen, since that would undo its honest expulsions.

**Cost.** A first key that has handed over cannot expel even its own guests.

**Test.** `dismissals::a_replaced_first_key_expels_nobody_…`. It failed before the fix. The tester's script and its control hold on real processes. The script now ends at the refusal, so only the story tries the later declaration.

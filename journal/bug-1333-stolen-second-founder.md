# 1333. `--stolen` did not ban a stolen second founder

**Found by** a tester (a model), on real processes.

**How it showed.** The thief played on, and its expulsions held, though the help said otherwise.

**Cause.** Only the first key has a flag in the order. An ordinary ban of a later key would have taken all whom its owner had invited.

**Fix.** The founder's undo of a key's bans now marks that key as stolen. Its ban takes only itself, and its expulsions are void. Each later `--stolen` bans such keys anew. Undos that earlier releases signed mark nobody.

**Cost.** A thief's own guests must be banned one by one, as the first key's are.

**Tests.** `dismissals::a_stolen_second_key_is_banned_alone_…`.

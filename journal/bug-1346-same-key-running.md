# 1346. `refound --from` ended a world whose only voter ran with the same key

**Found by** testers, which are models, on real processes.

**How it showed.** A laptop with the always-on founder's key founded a successor unasked, while a friend went on saving.

**Cause.** It asked only the root cell, and no peer can send to its own key.

**Fix.** It asks the friends in reach too. One answers that the world runs if the root answers it, or if two machines are taking its link to the asker's key from each other. A root that has a coordinator and is only slow gets 25 s, not 5.

**Failed attempt.** To have the friend ask the root was not enough. A peer has one link to a key, so the friend's question went to the laptop.

**Left.** With nobody online a healthy world looks lost. To ask then would make every real restore need the option.

**Cost.** Up to ten seconds more, if the old machine died just before.

**Tests.** `rehearsals::a_world_whose_only_voter_runs_with_the_same_key_…`.

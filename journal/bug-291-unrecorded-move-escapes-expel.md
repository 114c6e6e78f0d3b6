# 291. A key that moved by an unrecorded long invite was called expelled, and played on

**Found by** the developer of [bug 53](bug-53-key-admitted-twice.md)'s last fix, and shown by a tester on real processes.

**How it showed.** While most voters were away, Di moved her key to a long invite, went ahead on it, and left. The voters returned, and `expel Di` said "Expelled". Di started again, and played.

**Cause.** An expulsion took a place in the tree, and any open invite was a pardon, even one made before it. Long invites were the wrong suspect: an application with a short one that is still waiting does the same.

| option | why not, or what it leaves |
| --- | --- |
| The maker's peer records the guests that it has met | It may be offline, and meets nobody who still applies |
| The signer remembers the key, and expels it again on sight | It may be offline, and cannot tell a pardon |
| Only word it more weakly | Every absent guest would get a caveat, and Di would still play |
| Bar the key from every older invite | Any guest can name any key under an invite of its own, and so could keep a stranger from moving |
| **Bar it from older invites below the signer** | Keys that are not named, and invites elsewhere |

**Fix.**

- An expulsion of a guest always names its key, also when the whole invite goes with it (`Scope::WithInvite`). The scope is in the signature's purpose, so no stored format changed. Such an expulsion is kept until its signer is out.
- An application carries its invite's filter of expulsions, from [bug 130](bug-130-new-invite-saved-at-the-wrong-time.md). The cell refuses a key whose expulsion is not in it, and a peer that has gone ahead stops when it hears.
- The rest cannot be known, since only the absent player's disk has the invite. The forecast asks all who go, and lists as `unconfirmed` those who are silent and not barred everywhere.

**Tests.** In `forecasts::`, `nor_is_a_key_that_has_moved_to_a_long_invite_…` and the three after it. On processes, `invitations::an_absent_player_is_called_expelled_only_if_…`.

**Cost.** A pardon takes a new invite, from a maker who has heard of the expulsion. A forecast waits up to 2 s for an absent guest. Expelling a branch no longer frees the room of expulsions in it that were signed from above.

**What is left.** The filter has 64 bits, three to an expulsion. By calculation an older invite passes for a new one 5% of the time among ten expulsions, and 60% among forty. The signer sees such a hit in its own filter,
and then claims nothing. It misses a hit on the bits of expulsions that have since been dropped. The filter is unsigned, since altered code could as well take a new key.

A ban of a key that leaves its invite open would be one more scope, checked where `unpardoned` is. Beyond some thousands that needs an index by key.

# 169. `act` and `letters` told an expelled player to try again

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** With unaltered programs: after an expulsion, each waited over ten seconds and then said to try again. The page's banner said why, but its note on an action did not.

**Cause.** `act` passed on `not_in_play` without asking why. A glimpse or a letter was put to hosts that no longer answer that player.

**Fix.** `act` looks at the admission first. A peer that has been expelled or turned away answers `peek` and `post` at once, with the reason. The page's note gives it too.

**Test.** `invitations::an_expelled_player_who_acts_or_reads_its_letters_is_told_why_it_cannot`, among the process tests.

**Cost.** `act` makes one more request of its own peer.

**A tester of the fix** found that a command which began before the peer had heard still said to try again. The reason is now looked for when it fails too (`invitations::so_is_one_whose_peer_hears_of_it_only_meanwhile`).

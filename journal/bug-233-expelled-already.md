# 233. The founder could not expel whom a guest had expelled

**Found by** a tester of admission, with an altered peer among real ones.

**Seen.** Mallory expelled her own guest. The founder's `expel` then knew "no such invite or player", and Mallory pushed her expulsion out with a thousand others, so he played again.

**Cause.** The command and the page passed over every expelled guest. Since bug 161 the peer would have kept the higher signer's expulsion.

**Fix.** `expelled_by` names the highest signer. The command and the page pass over a guest only if that is the player, or somebody above.

**Test.** `invitations::the_founder_can_expel_again_whom_a_guest_has_expelled`, on processes. The page's button has none.

**Cost.** A name that such a guest shares with another player is ambiguous, and `expel` asks for the key.

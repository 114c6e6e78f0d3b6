# 86. A founder who ran `join` stopped counting as one

**Found by** the review at `ac880b5`, as a suspect. The launcher no longer showed them as the founder, their router was no longer asked to forward the port at each start, and `doctor` took being alone for a fault.

**Cause.** All three took "has no invite in its folder" for "founded this world", and `join` put one there.

**Fix.** A member keeps no invite that it does not use ([44](bug-44-restart-undoes-an-expulsion.md)). The launcher asks the world who its founder is.

**Test.** `invitations::a_founder_who_joins_with_a_friends_invite_may_still_be_alone`, on processes.

**Cost.** Nothing.

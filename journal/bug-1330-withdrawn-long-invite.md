# 1330. A withdrawn long invite let strangers in

**Found by** a tester (a model), on real processes.

**How it showed.** Its holder started without a network, went ahead, and ran `invite`. Whoever joined by that stayed for good.

**Cause.** A lineage that was meant for one run could sign permits, and no cell asks whether a maker's own invite was withdrawn.

**Fix.** A peer that has gone ahead makes no invite until its inviter's home cell has admitted it.

**Cost.** Such a guest cannot invite while that cell is frozen. Invites that were made in this way before the update still admit.

**Tests.** `invitations::a_guest_who_has_gone_ahead_on_a_long_invite_…`.

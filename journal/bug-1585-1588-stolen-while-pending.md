# 1585, 1588. `--stolen` was lost while a takeover was pending

**Found by** a tester (a model), on real processes. Both came with [pending takeovers](pending-takeovers.md).

**How it showed.** After a plain takeover from a second founder, `--stolen` succeeded and did nothing (1585). A thief's made-up rules stayed for good, if cell 0 answered only after the command had ended (1588).

**Cause.** Only the client's request knew that the replaced key was stolen.

**Fix.** The stored rulings and the order say so (`is_replacing_a_thief`). Every settlement asks that, also after a restart. A `--stolen` that would change nothing is refused, as it is after the settlement.

**Cost.** A second founder cannot be declared stolen after a plain takeover. The heir has made its bans her own by then, and nothing tells them apart.

**Tests.** `stolen_keys::a_pending_plain_takeover_…` and `takeovers::so_they_do_if_the_root_answers_only_after_…`.

# 1321, 1325. A takeover undid confirmed orders

**Found by** a tester (a model), on real processes.

**How it showed.** `recovery use` on a laptop that had been off undid a patch, a dismissal and a new moderator's bans. With `--stolen` and the last release's program it set the rules back, and the next sail stranded an avatar for good.

**Cause.** A takeover carried its heir's copy of the terms, and outranked all others. `--stolen` took any rules that this program lacked for a thief's invention.

**Fix.** [A takeover brings no terms of its own](pending-takeovers.md), and no coordinator proposes lower rules to its cell.

**Cost.** That file has it, and what is left.

**Tests.** `takeovers::`, and `order::tests::a_pending_takeover_keeps_the_later_terms_…`.

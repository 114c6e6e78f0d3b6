# K81. Under load an action stayed `unknown`

**Found by** `busy_cells::so_it_does_on_a_thinner_line`, once the timing had shifted: one action ended `unknown` three times running.

**Cause,** by reading. An action of which a copy may be at large cannot be called refused, and a busy coordinator turned each further copy away.

**Fix.** One that has waited five seconds is not rationed, if its player has at most one other under way. That is also what it costs: altered code can claim to have waited.

**The rest.** Overtaking is [mended](bug-562-order-of-actions.md). That an outcome is forgotten after 40 more is a limit that the guarantees state.

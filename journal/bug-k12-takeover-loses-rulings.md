# A takeover lost the rulings that it had not fetched

**Found by** reading: the manual admitted it.

**How it showed.** The manual told the new founder to wait three minutes first.

**Cause.** That of [313](bug-313-dismissal-loses-bans.md).

**Fix.** A takeover makes the same poll. The root may commit it while the heir is down, so the heir stores its copies first, and they count once it hears that it is the founder.

**Cost.** A plain takeover needs another peer online, unless the heir coordinates the root. One more record.

**Test.** `dismissals::a_takeover_keeps_the_bans_…`, which fails without the poll. `bans/histories.rs` restarts the heir between its copies and the order.

**Left.** With `--stolen` the poll ends after 8 s, since a thief can sign more for ever. Beyond the four pages that are pushed, rulings still lapse until the copies have been fetched: `many_bans_hold_without_a_break_…` is expected to fail.

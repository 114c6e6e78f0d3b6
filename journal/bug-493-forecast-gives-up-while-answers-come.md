# 493. A forecast gave up on makers while answers were still coming

**Found by** `forecasts::a_forecast_is_complete_among_more_makers_…`, once timing had shifted.

**Cause.** One peer dropped many of the questions as a flood, and each question had four seconds in all.

**Fix.** Those seconds count from the forecast's last answer. Its own bound of ten stays.

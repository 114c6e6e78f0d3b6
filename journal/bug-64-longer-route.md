# Bug 64: a longer route counted as a full uplink for good

**Found by** the review at `ac880b5`.

**How it showed.** A peer's route became 30 ms longer each way. From then on it declined every seat, and `doctor` blamed an upload in the home.

**Cause.** The least delay of a path stands still while the uplink seems to have a queue, lest a long upload look like distance. So distance looked like an upload, which kept the least delay from rising.

**Fix.** The least delay is lifted after 90 s in which every sample was late, most were level with each other, and no bandwidth probe overflowed the router (`link/src/timing.rs`).
An upload either backs off again and again, or keeps the router full. To forget the least delay after a fixed time would have hidden every long upload too.

**Tests.** `uplink::a_longer_route_is_not_taken_…`. That uploads of five minutes are still noticed: `uplink::an_upload_of_many_minutes_…` and `homes::an_upload_that_lasts_five_minutes_…`.

**Cost.** For a minute and a half the longer route still passes for an upload. An upload that holds a level queue and loses nothing passes for distance after as long.

**With jitter** it stayed, as a tester of the clients found on real processes: what counted as level went by the noise of the old route. It now goes by the steps between
samples too, up to 20 ms (`uplink::nor_is_one_that_has_more_jitter_too`). So an upload that loses nothing, and swings its queue quickly by under 50 ms, may pass for distance.
Only samples within half a second of each other count. With all of them, a CUBIC upload behind a 200 ms queue passed for distance on ten seeds of twelve of `homes::an_upload_that_lasts_five_minutes_…`, and now on none.

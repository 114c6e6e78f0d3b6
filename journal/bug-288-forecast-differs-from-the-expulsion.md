# 288. `expel` spared in words whom it put out

**Found by** a tester of bug 53's last fix, with no fault.

**Seen.** Di had moved her key to an invite of Bo's. `expel Bo` said "Not expelled: Di", and she was. `expel Ed --of Bo` said that nobody would go, and put out Ed and his guest at the invite to which he had moved.

**Cause.** The forecast took any place that was left for the one in use. And it left out the second expulsion that `Peer::follow` signs.

**Fix.** The forecast counts the followed place in. It asks each key that loses one place and keeps another for its lineage, since the last that it showed may be old. The command and the page say which of three is known:
it plays on, it is out but may come back by the other invite, or it did not answer. An expelled player is told that "another" invite lets it back in, not only "a new" one.

**Tests.** `forecasts::a_key_that_has_moved_below_the_expelled_goes_…` and `a_forecast_follows_a_key_to_its_new_place_…`.

**Cost.** A `forecast` has three more fields, and may wait 2 s longer, within its 10 s. It asks at most 64 keys, and only those whose address the peer has.

# K83. Newcomers behind routers wait, and first sails are refused under load

**Left by** [286](bug-286-slow-way-in-by-the-dht.md) and [353](bug-353-first-sails-wait-for-the-absent.md). **Not mended,** not traced further, and no code was tried.

Fifteen newcomers come to a world whose open members have left. By the model of the DHT, the last plays after 22 and 39 s, on two seeds.

Sixteen friends whose lines have fallen to 1 Mbit/s each sail to a new island at the same moment. On two seeds, 11 and 13 of those sails were not saved, the first of them for `destination_unavailable`.

**Tests.** `long_waits::many_newcomers_…` and `long_waits::friends_on_thin_lines_…` are expected to fail. The sail by an old route was not looked at.

# 578. The DHT made 4,100 entries in a router's table

Each round started a new DHT node, which entered the DHT from a new port. A router keeps an entry for each pair of a port and a remote node, and some have room for only a thousand.

| what was wrong | now (`43ed38a9`) |
| --- | --- |
| A node for each round. | One node serves for 13 minutes, and ends before the crate would have it serve strangers. An idle founder made 447 entries. The test is `later_rounds_come_from_the_same_port`. |
| `doctor` said that friends could find the peer as soon as the DHT answered. | A round reports whether its record was stored. |
| The count of its bytes was a quarter short. | It was corrected twice, since [the first guess made it worse](port-mapping.md#the-dht). **The second was not measured again.** |

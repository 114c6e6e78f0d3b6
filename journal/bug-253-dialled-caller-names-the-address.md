# 253. A caller whom a lonely peer had dialled gave it a false address

**Found by** a reader of the documents. The fix of bug 92 had left it, and had added it to what a caller can do.

**How it showed.** A caller can put its address into the DHT's record. A peer that dialled it, and knew nobody else, asked it where it was, and believed the answer.

**Cause.** A peer with no partner or admitted peer at hand fell back on those whom it had called itself. That was meant for newcomers, but a newcomer can check a lineage before it has one.

**Fix.** Only partners and the admitted are asked. The links are told of an admission as soon as the lineage has been checked.

**Test.** `hostile::one_whom_a_lonely_peer_has_dialled_tells_it_where_it_is_only_once_admitted`, in the links' stories.

**Cost.** A peer's first trial waits for the first lineage that it is shown, which takes a round trip.

# 576, 577. An idle peer wrote 10 GB a day, and sent 10 GB a month

| cause | now |
| --- | --- |
| The avatar stayed in play with no client, so its cell committed every second. | It leaves a minute after the last client that played (`player/rest.rs`). The run keeps its login. |
| Contacts and clocks were saved every two minutes. | They wait for another write, unless the contacts have changed, or a day has passed. Clocks run on by the date for only a month. |
| Bandwidth probes were nine tenths of the bytes. | With no player and no write for 30 s, one is sent an hour, or for a reason. |
| The log was read every 5 s, and all copies every 10 s. | Only if the log has changed. Else the log is read every ten minutes, and the copies less often the more there are. |
| The tour visited a tenth of all replicas each second, and each probed its coordinator every three minutes. | After a tour that finds nothing amiss, four a second, and as many probes as 16 cells would send. |
| In a world too small to fill a group, each cell looked for a recruit every 8 s. | An idle peer that knows no outsider sets no timer for that. |

On real peers, one wrote nothing in a minute, and each of three used 0.6 GB a month, both ways together. The stories are in `idle`.
With 10,000 empty cells each of three took 0.10 to 0.11% of a core, over 15 s, in a development build on a busy machine. The target is 0.1%. A release build was not timed, nor were the bytes of that world counted.

**The price.** After a crash, an idle peer's record of when friends were last seen, and of how long it ran, may be a day old.

**What failed on the way**

- A client that came back within a second of the goodbye had no outcome for over a second. Its session request had been answered by the entry that logged it out, and the reply counted as a landing. Such a reply is now asked for again.
- With 10,000 cells the tour did not slow. It counted a long queue of upkeep as something amiss, and was itself what filled that queue.

**Ruled out by argument:** a fresh login on return, as after a restart. A peer that had been fenced meanwhile would take the avatar back unasked.

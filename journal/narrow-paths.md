# A path that drops long packets

**The problem.** Where packets over 1,124 bytes were dropped in silence, an action of 8 KB was repeated until 12 MB had been sent, and was never saved.
Pings got through, so the peer seemed well. No new handshake did. QUIC falls back to 1,200 bytes and no lower.

**The options.**

| option | verdict |
| --- | --- |
| Only name the cause in `doctor` | The player could still not play. |
| Short packets on every path | Everybody pays for a rare fault, and QUIC pads a handshake to 1,200 bytes all the same. |
| Fragments under QUIC, once nearly all long packets are lost | **Built, and wrong.** A forwarder that is short of room drops nearly all long packets too. Its pair went over to fragments, and then hardly any datagram arrived whole. |
| The same, but only if a probe arrives in fragments and its twin does not arrive whole | **Chosen** (`link/src/transport/mtu.rs`, `fragments.rs`). |

A sound path costs no probe. A handshake has no losses to count, so its third try goes in fragments.

**The result.** In `link/tests/stories/narrow_paths.rs`, messages of up to 100 KB arrive within 3 s of a path's narrowing to as little as 576 bytes.
On real peers the action is saved, and `doctor` names the path (`node/tests/routers/narrow_path.rs`).

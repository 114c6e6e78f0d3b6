# Refusing what this program cannot serve exactly

## The problem

A log holds actions, and a start applies those since the last checkpoint again. Gather two driftwood, craft a plank, build a signpost
(saved, version 6), and stop. With a plank that costs three, the same folder showed version 3 and no signpost, and `doctor` found
nothing. The handshake did compare the rules, but the folder did not record them. Messages had also changed after `9441aa9` under one
`WIRE_VERSION`, past a test that read 489 sampled messages.

## The rules' id

It is a version kept by hand and a fingerprint of the tables, and is in the profile, the invite and the handshake.

| option | why not |
| --- | --- |
| A version alone | The reproduction is a developer who forgets it. |
| A hash of the crate's source | A renamed variable would lock everybody out of their worlds. |
| A hash of a random history, made at each start | It needs no memory at all, but puts test players in the program, and they reach only what they were taught. It is a test instead. |
| In `World`, and so in the world's id | Free in every place at once, but a world could then never change its rules, which it is meant to. |

The old fingerprint left out the limits. They are now read from their source, without comments, since a list of them could miss one.
What is left: a change of code, with the failing test ignored, is not refused.

## Finding a changed format

| option | finds | cost |
| --- | --- | --- |
| Samples, as before | Only the variants that were sampled. It had missed one twice. | Taken by hand, with a running peer. |
| `serde-reflection` (read, not built) | Every variant of each enum that the test names. It keys types by bare name, and we have three `Message`s. | Each private nested enum must be exported and listed. |
| `postcard-schema` (not built) | All. | A second derive on every type, and a hand-written twin of each hand-written `Deserialize`. |
| Our own probe, `crates/lab/formats` | All, from the roots alone, through the `Deserialize` that really reads the bytes. | 250 lines, for tests only. |

The records are text, a line for each struct and variant, so a failure and a review show what changed. They include names, which are not
encoded: two fields of one type that change places would otherwise pass. The price is that a rename asks for a new version too.

The samples of messages are gone. The first release's folder and invite stay, to be refused, and its exported key, to be read.
Reflection does not see bytes that are laid out by hand. The log's header and frames, the small files and the invite are recorded as
bytes. The transport's framing is not recorded.

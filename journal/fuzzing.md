# Fuzzing

## The problem

Nothing from outside may panic a peer or exhaust its memory. A decoder alone is easy to fuzz, but little can go wrong in
one that `serde` wrote. The danger is a message that decodes well and then meets the `raft` crate, or a cell's state, with a
number that no honest peer would send. Random bytes never get there: they need the right member ids, epoch and nonces.

## How it is done

    cargo xtask fuzz [TARGET...] [--runs N] [--seconds S]

**Tapes.** A peer repeats exactly, so all that one was given in a small world of six, played to it alone, brings it to
the same state, with every nonce and seal still good. The fuzzer damages such tapes. The world is run afresh for each
campaign, so the seeds follow every change of format. The kept corpus does not: after such a change, fuzz again.

**libFuzzer on the stable compiler,** with overflow checks, and with a heap limit of 64 MB from the `cap` crate, since
libFuzzer's own needs a sanitizer. An input that takes 20 s has hung. Our mutator knows postcard's numbers, and mends the
length of the string round one. Where a file has checksums, the harness can add good ones.

## Counts

All at `ecfffea`, each from the corpus of earlier campaigns. `peer` ran as five engines that shared their finds, and `link` as two. None failed.

| target | what gets the bytes | inputs | seconds |
| --- | --- | --- | --- |
| `datagram` | the transport, and a live connection | 10 million | 134 |
| `stream` | the framing of packets | 10 million | 32 |
| `message` | the decoder of every peer message | 10 million | 37 |
| `json` | requests and replies | 10 million | 69 |
| `invite` | invites and exported keys | 10 million | 112 |
| `config` | `config.toml` | 10 million | 111 |
| `small-files` | the key, the profile and the mark | 10 million | 116 |
| `log` | the log's recovery | 10 million | 304 |
| `records` | a peer that starts from them, and the replay of a cell | 10 million | 742 |
| `link` | running links: frames, seals, reassembly | 10 million | 1,666 |
| `peer` | a running peer: packets and requests | 10 million | 6,232 |

An input of the last two is a tape of some dozens of steps, most of them undamaged. `peer` reached 21,000 edges, and was still finding a few when it ended.
Its 312,000 finds took too long to merge, so its kept corpus is the cover of one in 24 of them.

After bug 66, each target that a peer or a client can reach ran for 29 minutes on one core, at `162b5cd`. None failed. In millions of inputs: `datagram` 32, `items` 49, `stream` 90,
`message` 208, `json` 105, `invite` 79, `link` 3.9 and `peer` 0.43, which reached 31,900 edges.

## Found

The first campaigns found three panics, all by `records`, and no hang or large allocation: a member id of zero, which `raft` asserts against, and two
counters that overflowed. They are in `bugs.md`.

So few made us doubt the harness. With two guards against `raft`'s assertions taken out, `peer` hit one in about ten
seconds, and not the other in forty. So it can fail, and short runs prove little.

## Speed

Measured on a busy machine, so only the ratios mean much.

| change | inputs a second |
| --- | --- |
| One engine for all targets has 97,538 counters to read after each input. With one for each, the linker drops the rest. Debug assertions went at the same time. | `stream`: 20,000 to 85,000 |
| Tracing comparisons took over a quarter of `peer`'s time. It was turned off, and tapes got volleys of damaged steps. | `peer`: 470 to 690; `records`: 4,600 to 9,500 |

## Not reached

- What is inside a seal is only ever honest, since damage fails the check. The same frames and events are
  fuzzed bare.
- The world of six has no crowd, so no seed has relays. Their messages, and the few others that it never sends, begin as zeros behind a true head.
- The answers of a router, to UPnP or NAT-PMP, and HTTP itself, are left to the crates that parse them.

## With every kind of message

After [bug 66](bug-66-fuzzer-played-no-action.md), each of the eight targets that a remote peer or a client can reach ran for 29 minutes and then for 33, on a busy machine. `peer` took
only 1.2 million inputs in all, and found [one overflow](bug-139-unsound-append.md). The others found nothing.

## Past the signatures

A hostile peer signs what it likes. So in the engine, and only there, every signature holds but one of zeros: see `instrument.sh`. An input that needs this fails only under its target's
`engine`, since `--replay` and the corpus test check signatures. Each target then ran for one or two minutes. In 35,552 inputs `peer` found an overflow in `Group::logged`, on the greatest index.

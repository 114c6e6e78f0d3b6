# Rare failures of the tests in real time

**Problem.** One test hung once in CI, and in none of 120 runs on an idle machine.

**Method.** The stages in real time ran in loops on 32 cores that were shared with compilers and simulations, at a load of 50 to 180, and for some minutes 700. Each test that
failed then ran alone, a dozen copies or more at once. Four causes were in the product.

| what was seen | cause | before | after |
| --- | --- | --- | --- |
| Marbles' last player never played again. | A friend's new address was saved only every two minutes. A peer that hosted nothing, was killed, and came back on a new port knew nobody. It now saves within a second, while it has under 32 contacts. | 20 of 286 | 0 of 300 |
| A backup after a patch was partial. | A checkpoint ends with its order, and redaction refused those bytes. So **no such cell could be backed up or copied.** The test mostly ended before any checkpoint. | 7 of 140 | 0 of 180 |
| A backup beside players who keep crossing was partial. | The asker's crossings used up its allowance at the other coordinator. Snapshots now have their own. This was reasoned from which cells were silent, and not traced. | 21 of 176 | 0 of 180 |
| Every test that founds a world from a backup hung for two minutes, all at once. | `syncfs` waits for all that any program has written. Up to 256 files are now synced one by one. The lab's starting world is synced the same way. | over 30, in one spell | no such spell came again |
| Marbles' order was refused. | [The test](changed-tests.md#tests-that-failed-now-and-then). | 16 of 487 | 0 of 300 |
| A guest did not know its inviter's name. | The test. | 4 of 161 | 0 of 192 |
| A mailbox did not freeze. | The test. | 6 of 24 | 0 of 40 |
| The link emulator lost a datagram. | The test. | 5 of 320 | 0 of 320 |
| A thaw never began. | The test. | once | too rare to tell |

Marbles' figures before are from a script that tells the same story. The mailbox's are from the test's first half.

**Two cores.** All these tests but the installations ran once under `taskset`, in four parts on a pair of cores each, which other work shared. That took 34 minutes in all. Only the
inviter's name failed. The browser's tests and Wine's were not tried so.

**Wrong guesses.** The hang looked like a cell frozen around the order. The friends' cells were well, and the third peer's `status` said "0 contacts". The inviter's name had nothing to
do with two cores: it fails when a world is set up quickly. The mailbox's voters did not change before they were stopped.

**What a failure now says.** A wait that gives up names its line, each peer's `status` follows, and the checks end with each failed test's output.

**Not mended.**

- At a load of 700, `command_line::every_action_…` had a crossing to an unborn cell refused, once. The product may do that, and the test does not allow for it.
- A peer in a browser's test keeps its page's port on 127.0.0.1 across a restart, and another test could draw it meanwhile. That was not seen.

# Certificates, in place of hearsay

## The problem

A host gave up a log on somebody's word: two witnesses', a former member's, or one fellow's `Removed`. Each time that was abused, an exception was added, and the next bug was in
the exception: [223](bugs.md) pushed the true log out of the four that were set aside, [241](bug-241-returned-seat.md) outwaited a week-long mark, and in
[243](bug-243-false-cell-stays.md) a false cell stayed for good. By the end `aside`, `precautions`, `refutations`, `outlived` and `referrals` had some 1,200 lines, and all three bugs still lost saved data.

## What is signed

| | when | by whom | gates |
| --- | --- | --- | --- |
| A change of configuration | with the acknowledgment of its entry | a majority of either side | applying it, hearing whoever joined by it, being dismissed |
| A checkpoint | in a round that the coordinator calls | a majority with the same hash | taking a snapshot in place of one's own state |

A certificate only ever makes a member *ignore* a message. Raft tolerates lost messages, so its safety needed no new argument, and the restart model holds as it was.

`models/src/certificates.rs` checks that whatever a member would accept is committed, and that every commit yields a certificate. Its four settings have 2.46, 2.05, 1.29 and 1.10 million states. Each of six guards
is refuted when it is removed. Two were not obvious:

- **Signatures must all be of one epoch, and be given only with an entry of that epoch.** Otherwise it is the Raft paper's figure 8 again: a change that is on a majority's disks can still be overwritten.
- **Either side's majority must do.** A candidate can be elected *ahead*, by the configuration in its log, and then commits the change with a majority of the new voters only.

## Options that lost

| option | why not |
| --- | --- |
| Sign every entry | It would cost each action a signature at every voter, and step 1 has no use for it. |
| Certify a snapshot when somebody needs one | The voter who is behind may be needed for the majority that would sign. A bare majority could then never resume. |
| Let each replica checkpoint by itself, as before | No two would be at one index, so none could be certified. The agreed round also finds a replica that has diverged, so the digests and `consistency.rs` went. |
| Keep the whole chain | It grows by 55 MB in a cell-year. A replica keeps 24 KB, which is some 64 links of nine voters. |
| Run several replicas of a cell on one peer | Every table of the host is by cell. One runs, and the others sleep, each in one record. |

## Sleeping logs

Hearsay is still needed, for a host that was away for longer than any chain reaches. It may take a new seat, and its old log then sleeps. No change is made without a majority, so if a majority of the old voters
still have their seats, the hearsay was false, and the log wakes. That one rule replaced the precautions, the refutations and the alarm `forged`.

## What failed on the way

- **Sleeping and waking took turns for ever.** Two rebooted voters of three could not elect, gave way to a false group, woke by the roll call, and gave way again. The roll call's rule now also keeps a running replica from giving way.
- **A certificate went with every message until it was acknowledged.** That is two or three times 400 bytes, for each member and each change. With five of six friends leaving at once over one thin line, the goodbyes ran out
  with votes kept, in 2 seeds of 8. And of 500 cells, at most 2 had shed three dead voters at once, where the test's scene has 10. Each certificate is now sent once, reliably: 0 of 8, and 9.
- **Handing the chain to a recruit competed with its chunks.** Two friends who returned to 29 cells missed their 9.5 s. The chain now waits until no copy does, and a snapshot carries one link where it had four, or as many as [a voter lacks](fresh-seeds.md).
- **24 KB forgot who had last had five voters** after 24 lone voters in a row (155). A group that has shrunk now keeps up to 96 KB, back to its last link with three signatures.
- **Stored logs have no signatures,** and the voter who is behind may be needed to sign the first. Below five voters it takes a fellow's word until then. From five on it counts only once a majority that is up to date has signed.

## Limits

Entries and votes are not signed, and nor are births and thaws. A voter that has lost its disk can be given a false log, and then counts as a liar.

`peer/src` had 26,900 lines before rollback in place and hearsay were deleted, and 26,700 after. Successor worlds and the other mends of the same step then added some 1,100.

## One of a pair on an old disk

Swarm seed 2000684: a lone voter recruited a second, and its disk was set back half a second later. The recruit had only the last certificate, so the old disk could not verify it, and neither can go on without the other.

| option | what came of it |
| --- | --- |
| Send a recruit the older certificates at once | Two returning friends waited most of a second longer on a thin line. |
| Give it no vote until it has them, for up to 8 s | Two of the group's random histories froze. |
| **The old disk believes its own signature** | Nothing more is sent, but for one signature on the checkpoint as a pair settles. |

One of two voters signs a change only of a configuration that it believes, so it may believe that again. The model has this as a guard, `BelievedPair`. The first version let [a liar borrow the signature](bug-296-signature-from-another-seat.md).

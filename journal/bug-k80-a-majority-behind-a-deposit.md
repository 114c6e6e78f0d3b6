# K80. A bare majority waits behind a slow deposit

**Left by** [267](bug-267-release-waits-eight-seconds.md). **Not mended,** and no code was tried.

Four voters have promised, one of them dies, and two others return. The cell runs after 9.7 s.

The custodian holds each release for eight seconds, so as not to lose the promise of the one who has left. Without that wait, [247](bug-247-deposits-of-one-voter-come-too-late.md) may return. To skip it safely, the custodian must know that those who ask have a majority with them.

**Test.** `long_waits::a_bare_majority_does_not_wait_…` is expected to fail.

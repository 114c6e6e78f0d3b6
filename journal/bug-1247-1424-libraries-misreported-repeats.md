# 1247, 1424: the libraries' repeats

Found by testers (models). Both libraries had both bugs.

**1247.** A letter was delivered, the connection broke, and the repeat was refused for probation. The library called the letter `refused`. It now says so only if no earlier copy can have left. Otherwise it is `unknown`, and in Rust an error which says that it may have been posted.

**1424.** An action that was refused `id_taken` was sent again under a new id, and so landed after later ones. If a later one has been sent, the answer is now `overtaken`.
That costs a refusal where there was a swap. To make it rare, a client that counts on from another's id skips up to 65,536.

The tests are in `web/test/client.test.ts` and `crates/client/tests/visit.rs`. No attempt failed.

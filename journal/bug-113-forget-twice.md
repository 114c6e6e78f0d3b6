# Bug 113: one `forget` was applied twice, and erased a later letter

**Found by** a tester of the clients, on real processes.

**How it showed.** On a slow uplink a `forget` was confirmed. A friend's letter was confirmed after that, and was then gone for good.

**Cause.** A peer sends mail again every second, and the libraries do after a lost connection. Every copy was applied. Letters have receipts, but nothing else
had.

**Fix.** Each `post` has a nonce, its client's or else its peer's. A cell keeps the outcomes of its last 512 (`cell/mail.rs`), and answers a copy from them. So
a letter that was refused is no longer filed by its second copy either.

**Test.** `views::a_forget_is_applied_once_however_many_copies_of_it_come`.

**Cost.** An optional field of `post`, 8 bytes in each mail, and up to 14 KB in a cell that takes post. A client that posts again without a nonce makes a new
request.

**Attacked.** A second tester pushed the mark of a `forget` out with a flood of other mail. A full cell now forgets the oldest mark of whoever has most
(`mail::tests::a_flood_of_mail_…`), at four more bytes a mark. That test was seen to fail when the oldest mark goes, whoever sent it.
That left a busy sender too few, as a third tester showed. So the last 512 are always kept, and that rule applies to as many before them.

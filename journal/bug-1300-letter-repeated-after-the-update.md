# Bug 1300: a letter that was repeated after the update arrived twice

**Found by** a tester (a model), at `f4146539`.

**How it showed.** A letter was saved under `24302c33`, and posted again after the update. It came a second time to a reader who had forgotten its writer, or was
refused `mailbox_full`, or took a hidden place. A new letter with the same words and date was confirmed and hidden.

**Cause.** A receipt hashes the letter as it is sent, which is now sealed. Only the reader hid the repeat, by its words, and only while the first was there.

**Fix.** From rules 21 on the mailbox decides (`Receipts::novelty_among`).

- While it has the unsealed letter, it hashes that with the newcomer's nonce. If that receipt is known, and the length fits, it is a repeat and is confirmed.
- Once the letter is gone, a sealed one of the same millisecond is answered `letter_too_old`: neither filed nor confirmed. Receipts of rules 21 end in two fixed
  bytes and never cause that, so a writer whose clock stands still loses nothing new.
- A look-alike that is no repeat gets a mark, so that its reader shows it. Twins that rules 20 has filed stay hidden.

**Not taken.** The writer could send the unsealed letter's digest along, which would tell every repeat exactly. But any host could then test guesses at a sealed letter's words.

**Cost.** A repeat whose first copy has been thrown away is told "cannot tell", and not "saved". Digests have 48 bits, among the letters of one thread and one millisecond.
No stored encoding changes.

**Tests.** In `rules/tests/game/mail.rs`: `a_letter_that_is_repeated_after_the_update_…`, `nor_does_it_come_again_…` and `another_letter_of_the_same_date_arrives_once`.
The reader's side is in `rules/src/sealing.rs`.

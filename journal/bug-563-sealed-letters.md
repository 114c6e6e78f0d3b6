# 563. Anybody could read a letter

**Found by** a tester (a model), with the unaltered program: a third player found a letter's words by `snapshot`, in `copies/` and in a backup.

**Cause.** A letter was plain text in its mailbox's log, and any member may copy any cell.

**Options,** weighed and not measured.

| option | verdict |
| --- | --- |
| Leave letters out of snapshots | Nine hosts still read them, and backups lose them. |
| Seal the whole posted action in the platform | The rules need its date, nonce and emptiness for receipts, room and cards. |
| HPKE or a sealed box, with a fresh key for each letter | It needs randomness, and a repeated post would differ from the first, so it would arrive twice. |
| **`crypto_box` between the two players' keys, with a nonce derived from the letter** | Chosen. It needs no randomness, no stored key and no new stored format. |

**Fix.** The writer's peer calls `Game::seal` before it signs a post, and the reader's calls `Game::unseal` on a glimpse, after it has worked out the read marks. Driftmoor keeps the sealed words in the letter's `text`,
behind a character that cannot be said, so stored mailboxes keep their bytes. Both peers check that the words can be said, since the hosts no longer can.

**Cost.** The longest text takes 375 bytes in place of 240. There is no forward secrecy: a key must read its old letters after a move.

**A letter across the update (600).** One that an earlier release posted without hearing the answer, and that this one posts again, is stored twice: its receipt is of the plain words. A receipt that hosts could match would let them test guesses.
So the reader's peer leaves out a sealed letter that opens to just what an unsealed one of its thread says, date and all. The copy still takes a place in the mailbox, and shows once the first has been pushed out.

**Tests.** `post::no_host_has_the_words_of_a_letter`, and `only_its_two_players_open_a_seal`.

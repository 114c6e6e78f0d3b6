# 527. A forgotten friend's answer brings him back

**Found by** a tester, which is a model.

**How it shows.** She befriends him while his page is closed, and forgets him. He opens his page, and hers says that he has befriended her.

**Cause.** His page answers her card with a plain card, and any such card makes two players friends.

**Weighed, and not built.** The answer could be marked as an update, which a mailbox drops unless it lists the writer. But her mailbox lists him only once her own copy is saved, which may be later, as when it was frozen.
An answer that came first would be dropped and not sent again, and she would lack his home. A sound fix needs the rules to tell a forgotten friend from one who is not listed yet.

**Fix.** Under rules 20 they can: a mailbox keeps the receipts of a forgotten friend's thread. The page marks its answer with the festival 1, and the mailbox drops such a card only if it has had that friend and no longer lists him.
If she befriends him a second time and his answer beats her own copy, she lacks his home until his next card.

**Tests.** `an_answer_befriends_unless_its_writer_was_forgotten`, and "a forgotten friend's late answer does not bring him back" in `neighbours.test.ts`.

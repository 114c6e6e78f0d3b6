# 527. A forgotten friend's answer brings him back

**Open.** **Found by** a tester, which is a model.

**How it shows.** She befriends him while his page is closed, and forgets him. He opens his page, and hers says that he has befriended her.

**Cause.** His page answers her card with a plain card, and any such card makes two players friends.

**Weighed, and not built.** The answer could be marked as an update, which a mailbox drops unless it lists the writer. But her mailbox lists him only once her own copy is saved, which may be later, as when it was frozen.
An answer that came first would be dropped and not sent again, and she would lack his home. A sound fix needs the rules to tell a forgotten friend from one who is not listed yet.

**Test.** The expected failure "a forgotten friend's late answer brings him back" in `neighbours.test.ts`.

# K18. A letter's own copy was written only while a page was open

**Found by** a tester of the page (a model): see [page-slips.md](page-slips.md).

**How it showed.** A letter, card or copy that a frozen mailbox had held up waited until the game was next opened.

**Cause.** The page did the retries.

**Fix.** Each stored letter lists the posts that are left, and the peer sends them while no tab is open (`http/outbox.rs`). One that is refused stays for the page, which tells the writer.

**Cost.** A look at the preferences every two seconds.

**Test.** `letters::a_letter_that_a_page_has_left_is_delivered_and_its_copy_kept_with_no_page_open`.

**What is left.** Only a page writes the card that answers a new friend. An open atlas counts as a tab. `act letter` says if its copy was not kept, and does not try again.

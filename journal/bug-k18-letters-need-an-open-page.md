# K18. A letter's own copy was written only while a page was open

**Found by** a tester of the page (a model): see [page-slips.md](page-slips.md).

**How it showed.** A letter, card or copy that a frozen mailbox had held up waited until the game was next opened.

**Cause.** The page did the retries.

**Fix.** Each stored letter lists the posts that are left, and the peer sends them while no tab is open (`http/outbox.rs`). One that is refused stays for the page, which tells the writer.

**Cost.** A look at the preferences every two seconds.

**Test.** `letters::a_letter_that_a_page_has_left_is_delivered_and_its_copy_kept_with_no_page_open`.

**`act letter`** tried its own copy once. It now leaves one that was not answered in the same outbox (`own_copy.rs`). `letters::the_peer_keeps_the_copy_of_a_letter_that_the_command_could_not` failed before.

**What is left.** A letter of `act letter` that ends unknown gets no copy. Only a page writes the card that answers a new friend. An open atlas counts as a tab.

# Bug 35: two who returned together never opened their address books

**Found by** the review at `ac880b5`.

**How it showed.** Two friends came back at the same moment, when everybody else in their tables was away. They found each other, and stayed
out of a running world until one of them left.

**The cause.** Only a lookup that found the table empty turned to the book. A peer cannot tell a few who are lost from a small world, so no
count of contacts is a safe place to stop looking.

**The fix** (`overlay/src/address_book.rs`). A peer that has joined and knows fewer than 32 others goes through its share of the book, eight
addresses at a time: all of it for two friends, two thirds for three, and so on. After that it tries one more address in each round of 7 s, for a regular who
comes later. When a stranger answers, it joins again.

**The tests.** `peers_who_return_together_and_remember_only_each_other_find_the_world_by_their_address_books` (2 to 24 friends), and
`two_who_found_nobody_else_find_a_regular_who_comes_later_and_never_met_them`, in the overlay.

**The cost.** In a world of up to 32, at most 256 dials after a start, over some 45 s, and then at most one in 7 s. Nothing in a larger one.
More than 32 who are lost together still rely on their absent contacts, or on the DHT.

# 269. A parent adopted a child that could never run, and so froze it

**Found by** a tester, on real processes. It came with the adoption of bug 211.

**How it showed.** Twelve friends said goodbye in turn, Ann last. She put back a backup from before some cells were born, and accepted the loss. With everybody online again those cells did not answer, and
sometimes no word of hers could open them.

**Cause.** The friends had copies without a vote, and bore each other out. The parent took that for a child that was in use. Once it had the birth, nobody told those copies that they were given up, and nothing was born anew.

**Fix.** The parent adopts only within two seconds of hearing from the child's coordinator itself that it has a majority (`env/routes/parents.rs`). A copy's word for that will not do: it counts the peer of a lost
seat as up. The two witnesses of bug 251 are still needed.

**Test.** `partial_losses::adoption::`, with gaps of 0 to 8 s between the friends. Without the fix all ten cells freeze at each gap.

**Cost.** A child whose majority is away during every search is not adopted, though some of its hosts are found. It may then be born a second time, as one with no host online could be already (bug 211).

# 269. A parent adopted a child that could never run, and so froze it

**Found by** a tester, on real processes. It came with the adoption of bug 211.

**How it showed.** Twelve friends said goodbye in turn, Ann last. She put back a backup from before some cells were born, and accepted the loss. With everybody online again those cells did not answer, and
sometimes no word of hers could open them.

**Cause.** The friends had copies without a vote, and bore each other out. The parent took that for a child that was in use. Once it had the birth, nobody told those copies that they were given up, and nothing was born anew.

**Fix.** The parent adopts only within two seconds of hearing from the child's coordinator itself that it has a majority (`env/routes/parents.rs`). A copy's word for that will not do: it counts the peer of a lost
seat as up. The two witnesses of bug 251 are still needed.

The test then showed a second cause. Those copies had vouched for a route with a high roster, and the cell that was born anew began with a low one. So a peer that did not host it could not find it for five minutes.
A route that leads to no majority now lapses against witnesses of a coordinator in a later era.
And a third: a search that such a copy had once answered never asked the parent for a birth, for as long as anybody kept it going. After a loss it now does, once all whom it knew of have denied the cell.

**Test.** `partial_losses::adoption::`, with gaps of 0 to 8 s between the friends. Without the first fix all ten cells freeze at each gap, and without either of the others one does at some.

**Cost.** A child whose majority is away during every search is not adopted, though some of its hosts are found. It may then be born a second time, as one with no host online could be already (bug 211).

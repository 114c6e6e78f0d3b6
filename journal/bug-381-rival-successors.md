# Two friends played on in rival successors

Found by a tester, which is a model. Each founded one while the other was away, and both cards stayed green.

**Cause.** Each announced its successor in the old world's handshake, and neither read the answer. The button founded at one click.

**Fix.** The announcer hands over the news that it hears. That is checked against the world that both have left, kept, and shown with Follow until its tellers have come over. The button warns first. It costs a field, `is_rival`, in the status. A rival whose players never come over stays on the card.

**Test.** "two friends who have each founded a successor are told of the other's, until one follows", in `web/test/cards.test.ts`. It failed in a browser on the earlier program.

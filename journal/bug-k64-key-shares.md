# K64. Key shares ignored incarnations

**Found by** a reader of the code, which is a model. It has not been shown in a run.

**Cause.** An honest watcher counts only receipts that name the same incarnations. A lying relay could unlock a draft with any shares, even one from a disk that has since gone back.

**Fix.** The coordinator names the incarnations that it knew as it split the key. A voter gives its share only with a receipt that names the same. So shares combine only where receipts would.

**Cost.** Nine bytes in each notice with a share, once a voter has rebooted. Under a coordinator of protocol 22, such a crowd's relays wait a trip longer. Voters of protocol 22 give their shares as before.

**Test.** `a_voter_that_knows_of_other_restarts_than_the_coordinator_did_keeps_its_share_of_the_key` fails without the comparison. It tests the rule, and no story has a lying relay.

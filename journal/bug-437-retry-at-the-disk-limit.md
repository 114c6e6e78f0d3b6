# 437. At `--max-disk`, the retry of a saved writing stayed unknown

**Found by** a tester (a model), on real processes.

**How it showed.** Three retries of a saved writing ended `unknown`, in a cell that saved chat.

**Cause.** The host refused an action for want of room before the coordinator had looked in the session record.

**Fix.** An action that the record knows needs no room.

**Cost.** One lookup for each bulky action.

**Test.** `retries_at_a_limit::`.

# `refound` left out writings that a running friend still served

Found by a tester, which is a model.

**How it showed.** One bit went bad in the only voter's log while he ran. A friend's successor had 10 of his 20 writings.

**Cause.** Since the fix for 470, an offer salvages a damaged log. But a running peer has all of it in memory, and writes it again within five seconds.

**Fix.** No offer is made while the peer's own log is damaged. The founder asks again, and falls back on the friend's replicas.

**Cost.** A wait of a few seconds. A friend who cannot mend his log gives only the cells that he hosts.

**Test.** `losses::a_friend_whose_log_is_damaged_while_he_runs_…`, which failed without the fix.

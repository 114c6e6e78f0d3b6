# 125. A thaw could outlive its outage for good

**Found by** a tester of the thaws, by reading, and confirmed with a story.

**Seen.** A cell ran again, but one of its promisers never came back. Its custodian kept the thaw, and had five peers hold an outdated log, for as long as it ran.

**Cause.** Two of the ward's hosts must say that it runs. A visit asked only the five best placed peers near its key, and those need not be hosts.

**Fix.** With each routine visit the custodian also looks for the ward. If that has a coordinator, its voters are asked too. It still takes two of them.

**Test.** `custodians::a_thaw_is_called_off_though_the_holders_of_its_log_are_none_of_the_voters`.

**Cost.** One search a minute for each frozen ward, or one in two minutes if nobody is found.

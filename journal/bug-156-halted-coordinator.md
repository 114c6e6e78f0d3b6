# 156. A coordinator that had halted was followed for ever

**Found by** a tester of the core, on real processes.

**How it showed.** One of three replicas could not read its log. Where it had just been elected, both sound voters went on following it, and the cell saved nothing until that peer was killed.

**Cause.** It said `Vacant` once. That is urgent, and overtook entries which then made it the coordinator again.

**Fix.** It says so every two seconds until it is removed.

**Test.** `halts::it_is_succeeded_though_its_last_entries_arrive_after_the_news_or_the_news_is_lost`.

**Cost.** One small message to each member every two seconds.

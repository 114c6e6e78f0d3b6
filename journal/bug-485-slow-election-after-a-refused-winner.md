# A refused winner leaves its cell without a coordinator for 1.6 s

**Found by** the story `costs::nor_for_those_that_a_new_coordinator_is_sent_at_once`, when [its timing shifted](stories-that-flip.md). A line of chat waited 2.4 s.

**Cause.** The coordinator crashed when its last entry had reached three voters of nine. One of the other five won. The three objected, so all the followers held its appends and then refused it,
as [the guard against a liar](mandates.md) demands. Room had no part in it. Two waits were needless:

- The answers took under 0.1 s, but the members waited the whole 0.6 s for them.
- They then stood in the usual order, which ignores their logs and counts the refused winner. Nobody stood for 0.5 s.

**Fix.** A member refuses as soon as every voter is heard or down, if two object. It then takes its turn by the ends that it has heard, the latest first.
Nothing changes in an election with fewer than two objectors. The next coordinator is now elected 0.99 s after the crash, where it took 2.02 s.

**Cost.** A seconder whose word comes after all the answers no longer forestalls the refusal, though the member still follows on its word. A liar that names a late end delays the next election by one turn.
An honest winner can still be refused. The models were not changed or run.

**Test.** That story, unchanged, fails without the fix.

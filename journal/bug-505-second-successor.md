# The old world's later expulsion reached a second successor

Found by a tester, which is a model.

**How it showed.** A founder who stayed behind expelled a player who had gone on. After a second `refound`, a bystander brought that along.

**Cause.** The news for the first world had the second founding's date.

**Fix.** The news has the *parting*: when the line left that world, and whose folders it collected. A later successor keeps the first one's. See [the rule](bug-469-old-worlds-expulsion.md), and what it leaves open.

**Test.** `followers::she_brings_no_more_to_the_successors_successor`.

# A friend's date moved a successor's clocks

Found by a tester, which is a model.

**How it showed.** With a friend ten days behind, an island's clock went on by ten days at `refound`.

**Cause.** The friend's date was subtracted from the founder's.

**Fix.** A friend offers its clocks as they read now, and the collector dates them by its own date.

**Cost.** They lag by the time between the offer and its receipt. A backup file is still read by two machines' dates.

**Test.** `succession::tests::a_friends_clocks_…`.

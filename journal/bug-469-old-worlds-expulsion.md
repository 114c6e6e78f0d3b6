# The old world's later expulsion reached the successor

Found by a tester, which is a model.

**How it showed.** A founder who stayed in the old world expelled a player who had gone on. A bystander followed, and that player was out of the successor.

**Cause.** A follower brought all expulsions.

**Fix.** The rule for [bans](bug-468-later-ruling-drops-earlier-bans.md) holds for expulsions too, by their stamps. One who follows by an invite, without the news, keeps both aside and asks the successor's peers for its date. So that one brings bans now, too.

**Cost.** Two more kinds of message, and two more fields in a follower's record. If no peer in reach knows the date, as among earlier releases, a follower without the news brings no expulsion yet.

**Left.** An expulsion that an earlier release signed has no stamp, and is brought. The two dates are by two machines' clocks.

**Tests.** `followers::a_follower_brings_only_the_expulsions_…` and `followers::one_who_follows_by_an_invite_…`, which failed before.

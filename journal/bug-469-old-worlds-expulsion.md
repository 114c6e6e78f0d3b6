# The old world's later expulsion reached the successor

Found by a tester, which is a model.

**How it showed.** A founder who stayed in the old world expelled a player who had gone on. A bystander followed, and that player was out of the successor.

**Cause.** A follower brought all expulsions.

**Failed attempt.** A follower left behind whatever was dated after the founding. That lost earlier expulsions ([506](bug-506-later-expulsion-drops-an-earlier.md), [507](bug-507-wrong-clock-drops-expulsions.md)) and bans ([468](bug-468-later-ruling-drops-earlier-bans.md)), which is worse: nobody sees what is missing, while one that is brought wrongly can be undone.

**Fix.** A follower brings everything, but for what is dated later *and* signed by a friend whose folder `refound` had collected. The successor has all that such a signer held, so a wrong date loses nothing. The news names those friends. The two messages that asked for the date are gone.

**Left.** What a signer who was away signs later is brought. Nothing that he has seen follows from the founding, so only clocks could tell that from what he had signed before. So it is for a follower without the news, and in a world too large for an inventory. With right clocks, the failed attempt kept those out. An expulsion by an earlier release has no stamp, and is brought. A ban that is brought wrongly can be lifted only once one of the staff has followed.

A loss is still possible if a signer had lost its own expulsion or ban when its folder was collected, and that is also dated wrongly.

**Tests.** `followers::one_who_gave_her_folder_…` and `standings::what_a_giver_has_signed_since_stays_behind`. `followers::one_who_was_away_…` and `followers::one_who_follows_by_an_invite_…` are expected failures.

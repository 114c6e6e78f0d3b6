# 392. A forgotten friend came back with a new name

**Found by** a tester, which is a model.

**How it showed.** He renamed himself. Her page said that he had befriended her, and sent him her home.

**Cause.** A new name or home goes out as a calling card, and any card makes two players friends.

**Fix.** Such a card is marked as an update, by its `festival`, which meant nothing on a card. So no format changes. From rules 19 on, a mailbox that does not list the writer drops it. Under rules 18 the page neither shows nor answers it.
We did not drop every card of a forgotten friend, since two who had forgotten each other could then not befriend again.

**Cost.** A field has a second meaning.

**Test.** "a forgotten friend who takes a new name stays forgotten", in a browser on real peers, and `mail::an_update_renames_a_friend_…`. Both failed before.

**Left.** Under rules 18 the update is filed, so `letters` lists its writer (`mail::nor_does_it_under_rules_18`). A page of an earlier release does not mark its updates.

## A regression

`earnest.test.ts` failed once: Bob's map never showed Ada. Her update had replaced her first card before his page had read that, and the page took him to have forgotten her.
Without the two tests before it, that scene failed in seven runs of eleven. A friend who has not answered yet now gets a plain card. So one who forgets her without ever having answered may have her back.

# 1383, 1389, 1390. The pages did not say whose or which world this is

A tester, which is a model, found these in a browser.

**1383, visitors.** After `refound`, an open page said that its door was not answering and that it would carry on. The doors' own account, which tells of a successor, was shown only before the first scene.
The banner now shows it too. If no door answers at all, it says to ask for a new link should that last.

**1383, one's own successor.** A founder who had founded from a backup, in another folder, was offered Follow on the old card. That gave a second folder with her key and no cells, which waited for an unknown reason.
The card and the game now say that she founded it, and where to play. `driftmoor follow` is unchanged.

**1389.** Two players on one PC had cards of the same name, and an invite led to the first folder of its world, whoever pasted it. So the second player's title and name were written there, and the first's move refused the second.
Such cards now carry the player's name and key. Among several folders the typed name chooses, and otherwise the form asks for the avatar. A folder's title and name change only if the name or the key shows that this is its player.
The choice of a key for a backup had the same fault, and has the same fix.

**1390.** Only the launcher knew that a folder was a rehearsal. The peer now tells its tabs, also under `driftmoor rehearse`. The page says so under the island's name, and calls nothing "saved".
Without the key, the launcher asks for it or for a new avatar. The command already said that you play as a newcomer.

**Cost.** The launcher's list reads every profile once for each card.

**Tests.** `launcher-players.test.ts`, and in `visitors-page.test.ts` "a page that is open across `refound`…".

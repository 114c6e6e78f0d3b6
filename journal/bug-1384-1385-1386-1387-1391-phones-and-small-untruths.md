# 1384 to 1387, 1391. Phones, blocked storage and small untruths

A tester, which is a model, found these in a browser.

| bug | how it showed | cause and fix | test |
| --- | --- | --- | --- |
| 1384 | Painting by touch joined every tap to the last. | A stroke began where the pointer had last hovered, and a finger does not hover. It now begins where the pointer comes down. | `phones.test.ts` |
| 1385 | At 390 px the key's box cut off the key. Copying only the link cleared "Save your key". | The box had five rows, and any copy counted. It now grows to its text, and a copy counts only if it has the whole key. | `visitors-page.test.ts` |
| 1386 | With storage blocked the page was blank. | Naming `localStorage` throws there, as modules load. The game and the launcher now go through `storage.ts`, which falls back on memory. The token then stays in the address, for reloads. | `stopped.test.ts`, `visitors-page.test.ts`, `launcher-players.test.ts` |
| 1387 | In landscape, panels buried the island and its crossings. | There was no layout for a low screen. `low.css` is one. | `phones.test.ts` |
| 1387 | A name was cut to 20 bytes in silence. | Every field cut its text, also the end of a pasted letter. None does now: its form is not sent, and the browser says by how much it is too long. | `phones.test.ts`, `visitors-page.test.ts` |
| 1387 | A visitor's Help had a dead atlas link, and an invite form that always failed. | Both are left out for a visitor. | `visitors-page.test.ts` |
| 1387 | The game's invite had no link. | It had been mended with the launcher's. | `visit.test.ts` |
| 1391 | The atlas drew a dead peer as a live learner, with repairs "under way". | A status said only which voters are down, and now has `learners_down` too. A member without a vote no longer counts as a repair. | `atlas.test.ts` |
| 1391 | The focus went astray after Invite, Back up and Check-up. | The button is disabled while it works, and had lost the focus by the time its dialog opened. It is now noted at the press. | `launcher-players.test.ts` |

**Still open, of 1387: read letters are unread after a key moves.** Which letters have been read is a preference of the machine or browser. Carrying those with the exported key would add some 400 characters to it for each friend, and do nothing for visitors.
The mailbox does count what has been shown, but tells no client. Adding that to the player's private view is the mend to try. `avatar.test.ts` has the expected failure.

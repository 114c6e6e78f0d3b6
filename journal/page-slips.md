# The page: nothing is lost to a slip, a refusal or a frozen mailbox

A review played the first hour as a newcomer, and listed some twenty faults. Each was taken as a sample of a kind.

## A letter is two writes

The page posted a letter, showed it as saved, and then posted the writer's copy once, ignoring the result. The two mailboxes are in different cells.

| option | against it |
| --- | --- |
| The copy first | A letter that is then refused stands in the mailbox as sent. |
| Report the lost copy, as `act letter` does | True, but the copy is still lost, and with a card so is the friend. |
| One write, which the writer's cell passes on | The cleanest. But it is a new kind of message between cells, and a frozen mailbox could then send nothing. |
| **An outbox, retried until both mailboxes answer** | It runs only while a page is open. |

Letters already had nonces, so repeats cost nothing. The outbox also ends a duplicate that nobody had reported: a letter of unknown fate went back to its writer, who sent it again under a new nonce.
Posts queue by mailbox, not by friend, or a frozen copy would hold up the next letter. It was first kept in `localStorage`, which ends with the page's origin at each restart. Now the peer keeps it.

The other ignored results were chat, a new name, an offer, an inscription, a logbook entry whose window had closed, the clipboard, the list of invites, and a festival's invitations beyond the 24th.
`frozen-mailbox.test.ts` stops five of a mailbox's nine hosts for 40 s, in a world of 14.

## A double click is aimed at one thing

The report was of the button that asks twice. A delay on that button would have mended Abandon, Remove and Forget. But tests of the old page showed three more: a double click on a design built it behind the window,
one on a brush shaped the ground, after which an island cannot be claimed, and one on Stop sharing shared again. So one guard drops a repeated click whose control or label is not the first click's.
It goes by the browser's count of clicks, which follows the system's setting. Taps and held keys have no count, so the button also waits half a second and ignores repeats.

A button asks again if it destroys something, or spends what its label does not name. Craft, Give and Accept name their cost, and take one click.

## Befriending

A home is private to its avatar, so only the friend's own client can tell it. Putting it in the public view would cost every watcher bytes, and change a stored type. So the friend's page answers a first card with its own.
Somebody who plays only from a terminal tells their home with their first letter.

## Telling a seller who is away

A letter from the buyer would make friends of all customers, and fill the mailbox. So the owner's page looks home every 30 s, beside the four neighbours that it looks at every 8 s, and audits it only if it has a stall and its version has moved.

## Firefox

It holds a WebSocket back after failures, for longer each time. The page now asks `/healthz` until that answers, and only then dials.
Seconds from the restarted peer's first answer to a current view, in headless Firefox 153, with both programs running side by side:

| the peer was away for | 75 s | 85 s | 95 s |
| --- | --- | --- | --- |
| dialling four times a second | 34.6 | 38.1 | 36.9 |
| asking first | 0.24 | 0.24 | 0.22 |

The suite has only Chromium, where it checks that no socket is tried meanwhile.

## A hidden tab

Stepping an errand on each message from the peer needs no timer, but those come once a second, which would add up to a second to the 2.5 s of a log. A worker's timer is not slowed.
A driven browser does not slow a tab down, so the test silences the page's own timers.

## A homestead's owner

The first fix was in the page, which showed the name of an owner who was present or a friend. Strangers and `look` still saw the name of the day of the claim.
So from rules 18 the cell itself takes a keeper's name whenever she renames, arrives or returns there. Telling it of a rename on another island would take a message between cells,
for a name that her next visit mends anyway.

# A key is not a machine, and a reconnect is no login

Testers (models) found some twenty bugs of visitors and doors. Most had one of three causes, and each cause got one decision.

## Who a visitor is

The peer that a door runs for a visitor spoke under the player's key. Links, liveness, polls and counts are kept by that id, so a page and the same player's laptop were one partner. Two deny-lists kept the worst messages away from visitors.

| option | verdict |
| --- | --- |
| Keep the player's id inside, and translate where datagrams enter | Every table by id would need a second key, and a forgotten one would fail silently. |
| Use the lent key as the id | A door could use that key without a loan, and the id would not say that it is a visitor's. |
| A marked hash of the player and the lent key | Chosen. No table can mix the two up, and anybody can tell a visitor by its id alone. |

Code that means the player now asks for it (`Net::player_at`). `message/parties.rs` is one exhaustive match, so a new message does not compile until it says whether visitors have a part in it. Logs still name the player, so nothing stored has changed.

## What a reconnect is

Each connection was a new login with an empty memory. Handing the state from door to door was no option, since the old door is usually dead. So the page is the disk: the door sends it what has changed, ahead of any reply that rests on it.

The page keeps its login's number for as long as it is open, and counts its reconnects. That count fences its own earlier door, and no later login. A visitor's actions are ordered by their ids, which the page has, and not by a counter at the door.

It costs about nine bytes in the log for each action of a visitor, and 1 to 3 KB to the page whenever its memory changes, which is about every five seconds in play.

## Which doors are trusted

Trust was decided when a door was first heard of, and stored. Now only who vouched for an address is kept, and trust is judged from today's order at each use. A guest's door thus loses its trust when the world reaches forty online, as the manual always said.

The page's list follows its door's. At first the door's list simply replaced it, and a test of ours failed: a door that had not yet met a newer one made the page forget that. Forgetting only those that it named as distrusted failed too, since a door that is known only by hearsay is not trusted yet. So for a visit's first ten seconds the page forgets only the doors of the expelled.

## What is left

- A page that was closed while a door lost its trust may go there, if the doors before it are down.
- A page stays at the door that it is using when that door's owner is dismissed.
- A peer without UDP leaves a door that is cut off only while its own player is held up.

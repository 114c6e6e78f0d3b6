# Getting back in when everybody whom you met is away

**The problem.** In a simulated day at 60 peers, two joins of 1,402 took 950 s and 116 s, where the next slowest took five. We had guessed at
something stale on a very old disk: a roster, a route, a login.

## What the trace showed

Nothing was stale, and nobody answered. We replayed the day at `9f50a48` with every message of those minutes printed, and it had the same digest.

| | the first | the second |
| --- | --- | --- |
| its only earlier session | 189 s, 6.5 hours before | 123 s, 13 hours before |
| peers that were online during that session | 61 | 59 |
| of those, online at its return | 1 | 2 |
| addresses that it tried, none of them online | 43 | 41 |
| what ended the wait | one of the 43 logged in | one of the 41 logged in |

A table holds about 39 of 60 peers. Beside it a peer kept up to 89 contacts that it had seen leave, but a short visit sees nobody leave. By
evening some 650 had played, and one in twenty of those who had left was back at any moment. All of 43 are then away one time in nine.
A large world hides this, since its tables hold over a hundred. Every world begins small.

## Options

Only the last was built. The odds are for one in twenty being online, and are reckoned, not measured.

| | addresses after a short visit | all away | |
| --- | --- | --- | --- |
| As it was | 43 | 11% | |
| Keep everybody who was ever named | 60 | 5% | Nobody is named who is not online. |
| Try the addresses of the avatars in one's own replicas | 57 | 5% | It needs no message, and was our first choice. But that visitor held 7 cells of 300. |
| Have each cell call its absent players | | | It finds everybody in the simulator and nobody behind a NAT, and costs packets for ever. |
| Inherit a neighbour's absent contacts | 128 | 0.14% | The absent are what merges a split world, by an avalanche that needs half of them to answer. Strangers would dilute it. |
| **An address book of its own, filled from the neighbours'** | 256 | 2 in a million | Bitcoin's `getaddr` does the same. |

A peer notes every contact that it loses. After joining it asks a neighbour for a datagram's worth of its book, and again for as long as that
brings news and there is room. So a newcomer pays some fifteen queries once, on connections that joining has opened, and a peer with a full book
nothing. The book is read only by a lookup that finds the table empty: dead addresses would slow every other.

## The result

The same day, with the same comings and goings: the two joins take 3.8 s and 4.4 s. The slowest of all 1,402 takes 5.2 s.

`a_player_who_came_once_gets_back_in_when_everybody_whom_it_met_is_away` tells it in a world of twelve, and fails without the book.

## What is left

- The simulator's peers keep their addresses, and here all are open. Real ones move, and three in four cannot be called, so a real book is worth
  a fraction of this one. It does not yet prefer open peers. When it fails, `doctor` says to ask for a new invite.
- Two peers that know only each other did not open their books, until [bug 35](bug-35-two-who-return-together.md) was mended.
- A neighbour that lies can fill the spare room with any addresses, which are dialled if the table ever empties.

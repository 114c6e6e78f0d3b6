# K83. A first sail was refused under load

**Found by** the story of [353](bug-353-first-sails-wait-for-the-absent.md), once the fix of [K49](bug-k49-one-voters-word.md) had shifted its timing. **Mended in part:** one cause is gone, and two more are traced.

**How it showed.** A sail that needed two births began just as a friend returned. It was refused after 4 s.

**Cause.** The friend had 150 replicas. On the 2,000 kbit/s that a peer assumes at its start, more than 100 take turns, so most of them waited.
Then the thinnest line was taken for 3,008 kbit/s, on which 150 need no turns. The next news of a peer stirred all that waited, and 114 probed their coordinator within 40 ms.
The founder's answers made a queue of 1.1 s on its uplink, and the second birth waited in it, twice. Each birth had also spent 0.8 s in its lookup.

**Fix.** While any replica waits for a turn, turns go on, whatever the line now seems to carry. A peer on which none waits acts as before.

**Cost.** Such a backlog is worked off at the pace of turns. That was not measured.

**Test.** `first_sails::no_first_sail_is_refused_…`, unchanged, which has seed 1.

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | refused at 337 s | passes | refused at 377 s | refused at 474 s | passes | refused at 369 s |
| After | passes | passes | refused at 485 s | passes | passes | refused at 210 s |

Any change shifts all later timing, so six seeds do not show how much rarer refusals have become.

## What is left

No mend of these was tried, and neither has an expected failure of its own.
`long_waits::friends_on_thin_lines_…` is one for [first sails that are refused on thin lines](bug-k83-newcomers-and-first-sails.md), whose cause is not traced.

- **Seed 3: the request for votes overtakes `Wake`.** A friend who had just started probed 305 cells within half a second, and the parent's uplink had a queue of 0.8 s.
  Two of four founders were asked to vote before they were woken, and answered `Unfilled`. The candidate stood again only 1.75 s later.
  A prepared seat could keep the request until it is filled.
- **Seed 6: the first founder does not stand.** Its line had a delay of 85 ms, so by the code `had_better_wait` held it back in `take_over`. A second later both founders stood, and split the vote.
  The election took 2.4 s. A group that comes from `begin_with` could skip that check.

In runs that pass, some sails still take long: up to 18 s on seed 1, going by the gaps between outcomes. Before the fix it was up to 13 s, in a run that ended at 337 s. That is not traced.

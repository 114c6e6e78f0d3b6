# Duties follow the line

## The problem

A peer whose line sagged kept its cells, and everybody who depended on it waited. Each peer now tells its partners its uplink, what it can spare, and what
its line lately adds in delay, by queues or by loss. A coordinator's cost counts that delay twice, as an action meets it. Go-betweens and the holders
that a copy asks are chosen by the same figures.

Most of what follows is how that simple rule went wrong.

## Handing over through a full queue

A handover took three trips through the very queue that was its reason. It now takes two: the order follows the last entry without waiting for it.

**Two peers that went bad together handed each other all their cells,** since each one's bad news was lost in its own queue. A campaign through 500 ms of queue
then timed out: 33 needless elections in one run of `shared-line` at 400 peers. The coordinator now pings its successor as it asks, and gives no order if the
cost has doubled. On three seeds that took needless elections from 3, 5 and 5 to 3, 1 and 1.

**Short messages go twice under a foreign upload.** `stalled_players` went from 0.050, 0.029 and 0.019 to 0.038, 0.042 and 0.034, which shows nothing. `bystander_seen_ms.p99`
went from 316, 321 and 301 to 298, 306 and 299. It is a weak case, and a candidate for removal.

## Load is not a reason to move load

- **A term for how busy a peer is** made the busiest hand on a cell, and so become the idlest: 6,797 handovers in 240 s among 600 peers. Only small cells now
  move for that, and with a gap between the level that sheds and the level that accepts.
- **A crowd strains whoever has it,** so each of nine equal hosts found the next one better: 66 handovers, each of which dropped the recruit who would have
  ended it. The part of the delay that a peer's own traffic causes is now told apart, and a crowd's cost leaves it out.
- **"A full uplink counts as the owner's limit"** moved a crowd of 900 among strong voters every 12 s, since a crowd is planned to fill 70% of any line.

## Getting a crowd off weak hosts

`household-festival` at 1,100 peers, three seeds. The time is from the choice of a strong player to its taking over.

| | |
| --- | --- |
| The copy is an ordinary repair | 13 to 25 s |
| Followers serve it in the class of views | 7 to 14 s |
| And strained holders are asked too | 5 to 18 s: they all answered "busy" |
| And a view's wait is reckoned by its guaranteed share, which is half | 8 to 11 s |

**Wrong guess:** that the followers were idle. Each was answering about a hundred lookups a second, in bursts of twenty from one asker, which filled 2 Mbit/s. [stalls.md](stalls.md) has
why those came. Strict priority then starved the copy, as it starved the image that a coordinator on 1 Mbit/s had to send its relief.
Slowing the cell's entries to make room did nothing, since the players' acknowledgments alone filled the line.

When nine hosts fall together, the first to notice hands the crowd to one that has not. So a peer now measures its own line when a partner's halves.

**Two heirs.** The follower that kept sessions open to all 900 players was often not the one that won, since strong voters differ by less than their figures waver.
`crowd_back_ms.p99` was 306, 828 and 5,008. With two heirs, and a larger gain asked of a handover, it is 280, 295 and 310.

[stalls.md](stalls.md) goes on from here.

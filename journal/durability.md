# Durability: how often does a cell freeze?

**The problem.** A year of 200,000 cells loses 14 billion voters, and may freeze 20 cells. No run that we can afford freezes
any, so the rate has to be worked out from what runs do show. All figures here are simulated, and from small runs of one seed.

## The method

The judge records, for every lost voter, how long it was dead and still counted, and how long its seat was empty. It also records
the time that groups spent at each number of voters and of living voters (`exposure`, in [TESTING.md](../docs/TESTING.md#the-checker)).
`driftmoor-lab durability` then does three things.

1. **A formula.** A seat is filled, held by a dead voter, or empty. With nine independent seats the chance of each state is a
   multinomial, and the rate of freezes is the time spent one failure from the edge, times the chance of that failure.
2. **The tail.** With independent seats only the mean repair would matter. But what delays one repair of a group delays its next. So
   each recorded loss lends its pace to all nine seats, and the rates are averaged. A repair then counts by up to its sixth power.
3. **The record.** Groups share members and uplinks. The formula is scaled to the time that groups really spent at the deepest
   shortage that 20 separate deaths led to. If that factor grows with the shortage, it goes on growing.

The low end of the range has independent seats. The high end lets the factor double with each further voter, the steepest that we
have seen. Both add two standard errors, counted in departures of peers, not in losses of voters.

## The check

`scenarios/own/churn.toml` with five lengths of session: 150 peers, 750 cells, for 8, 10, 6, 5 and 3 minutes, before the change below.

    driftmoor-lab durability --check A/report.json B/report.json ...

| median session | within two | within one | **froze** | from its own record | from 124 s | from 58 s | from 39 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 124 s | 8 | 0 | **0** | 0.001 (0.0005 to 0.006) | | | |
| 58 s | 291 | 0 | **0** | 0.13 (0.09 to 0.57) | 0.05 (0.03 to 0.34) | | |
| 48 s | 340 | 16 | **0** | 0.16 (0.09 to 0.53) | 0.09 (0.04 to 0.59) | 0.22 (0.15 to 1) | |
| 39 s | 916 | 84 | **10** | 15 (8 to 28) | 0.19 (0.1 to 1.4) | 0.53 (0.34 to 2.6) | |
| 29 s | 1,133 | 201 | **56** | 42 (28 to 64) | 0.49 (0.25 to 3.9) | 1.4 (0.87 to 7.4) | 33 (18 to 63) |

From a run's own record the estimate is within a factor of 1.5, but there the record reaches to the very edge. **From a run in which
nothing froze it is 20 to 110 times too low, outside its own range.** The ten cells at 39 s froze within half a minute. The one that we
traced was in a neighbourhood whose repairs had outrun its uplinks: 200 KB took six seconds to copy, and most candidates had no room.
A milder run has no such collapse in it, and the formula does not invent one.

That matters for the night. Its repairs take 0.9 Mbit/s of the mean uplink, just as at 58 s above, and the collapse came at 1.3. There was
none in the 2,800 departures of three runs at 58 and 48 s, but a year of nights has 22 million. **The estimate is of freezes by bad luck
at the measured pace. It excludes collapses and stalls too rare for the runs,** and outages of a whole provider.

## A first estimate

| | peers | departures | within two | frozen a year, of 200,000 |
| --- | --- | --- | --- | --- |
| `evening`, 15.8 hours a day | 400 | 84 | 0 | 0.011 (0.003 to 0.3) |
| `storm`, once a day | 200 | 81 | 0 | 0.1 (0.025 to 3.4) |
| `night` (15 minutes of it), 8 hours a day | 200 | 46 | 0 | 1.3 (0.015 to 140) |
| **a year** | | | | **1.4 (0.04 to 150)** |

Runs this small cannot tell whether the limit is met. The night is nearly all of it, and its groups were two voters short for twice as
long as the formula says, on the evidence of seven deaths. If that doubling goes on with each voter, the night freezes 27 a year. A
night at full size has 80 times the departures. The hours in which 32,000 peers dwindle to 8,000 are counted as evening.

## From runs of full size

Two evenings of 40,000 peers, a night of 8,000, and a storm that still has only 2,000:

| | departures | within two | within one | frozen a year, of 200,000 |
| --- | --- | --- | --- | --- |
| `evening` | 17,886 | 46 | 0 | 0.026 (0.016 to 0.085) |
| `storm` | 767 | 1 | 0 | 0.053 (0.035 to 0.45) |
| `night` | 3,545 | 26 | 0 | 5.8 (0.083 to 61) |
| **a year** | | | | **5.9 (0.13 to 61)** |

The doubling that we feared is not there: three voters short, the night's groups spent 1.1 times what the formula says. But **84% of its figure comes from
its slowest thousandth of repairs,** and ten seats that were never filled are not counted at all. So those are what to mend, before the size of a group: the one that we traced was the simulator's own fault ([bugs.md](bugs.md)).

With that mended and a storm of 40,000 (`9f50a48`), the night gives 3.2 (0.1 to 33), of which 47% is from its slowest thousandth, and the storm 0.3 (0.16 to 0.6). A year is **3.5 (0.28 to 34).**

## With outages, and with thaws

The estimate now adds two blows, each at a random hour: a provider that has three seats in every group goes dark each month, and a random tenth of the peers vanishes once a year. The runs say how much of
their time groups spend at each strength, and the rest is counting. A frozen cell is lost if too few of its voters ever return. One in ten never does, and a thaw is taken to need one more than a majority.
That loses one in 2,200 of the cells that had nine voters, and one in 36 of those that were down to five or six.

    driftmoor-lab durability --evening results/households-sim-4000*.json --storm results/storm-sim-40000.json \
        --night results/trough-sim-80.json --outage results/blackout-sim-600.json

| cause | frozen a year, of 200,000 | of which lost for good |
| --- | --- | --- |
| churn | 83 (0.26 to 9,500) | 2.3 |
| a provider's outage each month | 200 | 4.1 |
| a scattered loss of a tenth | 220 | 0.32 |
| churn during the repairs after an outage by day | 0.06 | 0.002 |
| **all** | **500** | **6.7** |

**That is under the limit of 20, but it does not show that the limit is met.**

- The night rests on 19 departures, and on the default lines. Its run on household lines (`own/household-trough`) has not been made, and will be worse.
- The repairs after an outage *at night* are left out: `own/night-blackout` has not been run. If they last ten times as long as by day, the same formula adds about 300 frozen and 8 lost.
- The storm is on the default lines, and all these runs are older than the changes in [night.md](night.md).

An outage never freezes a whole group, only one that is short already, so nearly all of its toll is at night. The aim of one lost a year would take shorter repairs there, or a thaw that needs only a majority.

## Why repairs are slow, and what we changed

Noticing is not the trouble: `shed_s` is 0.95 s at the median and 1.4 s at p99. Repairs wait for uplinks. A dead peer's cells all have the
same dozen or so holders, and they send as fast as pacing lets them: 17 survivors copied 5.3 cells of 2 MB a second, which is 5 Mbit/s each.
So the last of a peer's 90 MB takes about ten seconds, and a fuller peer's twenty. Only the order can be changed cheaply.

Endangered cells were already copied first, but only once they had a recruit, and every candidate was full with twelve copies. Now a peer
takes twelve more for each voter that a group lacks beyond the first, and a finished copy no longer holds a place. In the story
`repairs.rs`, three of 20 peers with 225 cells each die within six seconds:

| | until no cell is three short | two short after 60 s | in `night`: cell-seconds three short / two short |
| --- | --- | --- | --- |
| before | 75 s | 80 | 1,272 / 20,474 |
| more room, and holders serve seven voters first | 30 s | 14 | 500 / 12,702 |
| **more room, and holders serve six voters first** | **15 s** | 34 | 574 / 20,105 |

We kept the last, since the later losses decide, though the night's 46 departures cannot tell the two apart. Three ranks at the holders
might give the best of both. The estimate does not show the gain (1.0 a year before), because small runs never get deep enough.

## Growth

`scenarios/own/growth.toml --peers 5 --seek`: one founder, 500 peers, then 50. No violation, nothing froze, and all 1,674 cells that
were born were found by a lookup at the end. `seen_ms.p99` was 175 ms. In an earlier run of it the fullest peer had 92 replicas at 500
peers, where the median had 20, since seats move only when they must. At 50 peers it was 323 and 289. **Two lines are missed:**
`cross_ms.p99` is 2,088 (1,500) and `saved_within_1s` 0.9974 (0.998). Slow crossings are commonest while the world is young, so we
blame births, but have not traced them. At `4a344d7` it is 2,656 and 0.9970, and `join_ms.p99` misses too, at 5,152 (5,000). Five actions were refused and three unanswered, of 410,000. In the last minute of shrinking, when
a hundredth of the peers leave each second, `seen_ms.p99` passed 2 s in one step of 10 s.

`scenarios/own/day.toml --peers 100 --duration 3h --seek` met every line, and all 500 cells were found. Median / largest:

| hour | replicas | disk, MB | log, kB | contacts |
| --- | --- | --- | --- | --- |
| 0 | 49 / 61 | 100 / 123 | 151 / 193 | 46 / 50 |
| 1 | 48 / 73 | 104 / 150 | 367 / 665 | 45 / 47 |
| 2 | 49 / 72 | 102 / 154 | 516 / 883 | 45 / 47 |
| 3 | 51 / 84 | 107 / 178 | 656 / 1,060 | 45 / 48 |

The log has not levelled off. It grows by 3 kB a cell an hour, which matches what players carve: a cell's open page is part of its checkpoint
until it is sealed at 64 KB. That should take about 20 hours, so only the whole day can show the bound. At 60 peers it does (`results/day-60.json`): the median log was 996 kB after 8 hours, 1,380 after 16 and 1,472 after 22.

## Wrong guesses

- **"The tail matters because it is long."** By itself it does not matter at all. It matters because it is shared.
- **"The collapse is invitations that dead coordinators left behind."** They did hold places, and no longer do. Ten cells froze
  all the same.
- **"Failures can be counted as the instants at which groups fall."** One goodbye is shed at a different instant in each group, so 46
  departures passed for 747, and the record was trusted where it rested on seven deaths. That gave the 27 above as the likely figure.

## 140 endangered cells at once

`repairs::cells_that_are_short_of_several_voters_…` allows 30 s for 140 cells of 2 MB, and began to need 33. Their holders can give about 13 MB a second, so the floor is near 23 s. We did not find which change had cost the seconds.
Each row is one run of that story's seed, on top of the rows kept before it.

| change | seconds | kept |
| --- | --- | --- |
| None | 33 | |
| A cell that is endangered and empty is not handed over while recruits copy. Some sixty had been | 31 | yes |
| A recruit with several endangered cells asks for no other chunks | 30 | yes |
| The second recruit becomes as urgent as the first after 9, 17 or 22 s (the first of these without the two rows above) | over 36, 33, 31 | no: both then copy, and the holders are the limit |
| A recruit with 6, 8 or 10 such cells in its queue gives back one that has just become endangered | 30, 28, 29 | at 8 |

The last gain is no larger than the noise, and 8 was picked on that one seed. Before these changes four other seeds needed 39 to over 49 s, so the story's limit describes its seed, and is no promise.
A reader found two flaws, which stand. A recruit that has given a cell back can be picked again, and refuse again, for up to 20 s. And asks for endangered cells hold up all others even if no holder answers them, which a lying inviter could keep up.

Among friends the like was true of `always_on::friends_whom_the_groups_dropped_…`. The one voter, on 3 Mbit/s, sent six of 25 chunks twice. A recruit now copies from the stronger of only two holders, and the last chunk comes after 9.0 s of the 9.5 allowed.

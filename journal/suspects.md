# Suspects that are no bugs

## Any player's `snapshot` shows everybody's letters

It does, and no promise is broken. Letters are part of a cell's state, SECURITY.md says that any invited peer can read every cell, and GAME.md that a mailbox is not encrypted.
In a world of nine everybody hosts every mailbox anyway. Snapshots cannot leave letters out: backups and friends' copies are made of them, and must hold every confirmed
letter ([8](bug-08-copies-miss-letters.md)). Only encrypting each letter for its reader would hide them, which is a new feature, and voters could then not check the text.
GAME.md named only the hosts as possible readers, and now names everybody.

## A drained world of 48 did not mend without a fresh invite

It could not be shown again. Its likely cause is [35](bug-35-two-who-return-together.md), which is mended. On six seeds, 46 to 48 of 48 peers said goodbye one after another, and came back in another order, together or one or two
seconds apart. Each time every group was whole and every player in play within ten seconds of the last return. Two of those are `outages::a_world_that_has_drained_mends_without_a_fresh_invite_in_whatever_order_its_peers_return`.
The reviewer's own scenario was not kept, and all peers here keep their addresses.

## A stale host whose fellows never come back speaks against a lone voter

In our one story of it, the cell was held up but never stuck: `outages::a_stale_host_whose_fellows_never_come_back_does_not_keep_a_lone_voter_from_recruiting`. On 24 seeds every group was whole and every player in play
after 7 to 47 s, mostly some 36. That fits the 30 s after which an orphan looks for its group, but was not traced. Two such hosts did keep it stuck: that was [bug 155](bug-155-stale-hosts-outvote-a-lone-voter.md).

## One visit in 527 was kept waiting among thirty friends

The same command and seed now has none. The old one was never traced, and every change since gives the run another course, so this is weak evidence.

## A player stayed out of play beside a frozen cell, and was not excused

Seed 2000000057 failed so once, on a tree between two commits, and passes on those. No promise was broken. The player's home pointed to a running cell that had no trace of the avatar, and the cell that it had
left was frozen and excused. By reading, the avatar was still among that cell's outbound: a new coordinator tells the home of a trail before it is delivered, and the swarm's waiver follows only trails. That was not confirmed.


## A build from before bug 132 calls a newer folder "damaged beyond repair"

It does, since it cannot find the version in the new layout of `profile` and `key`. It still refuses the folder and changes nothing, as G20 demands. That build was never released, and every later one reads the version in either layout.

## The first sail after an accepted loss was refused

The loss has no part in it. A lone player's first sail to a distant, unborn cell is refused as `destination_unavailable` after four seconds whenever a friend is away, with a loss or without (in simulation, among 100 and 2,000 cells).
By reading, the lookups for the cell and for its founders each wait for that friend. The next try succeeds, unless the cell's parent must be born too. That is the refusal which the promises allow, and nothing is lost.

## `key export` does not refuse with three or more voters, even after "keep this folder"

The two answer different questions. The goodbye says that nobody can play *now*, because the other voters are away too. `key export` refuses if the world would wait *for ever* without this folder, and of three or more voters the others
are a majority when they come back. Whether they will, a stopped folder cannot know, and refusing every voter would teach everybody `--anyway`. The export changes nothing in the folder, so the goodbye's advice can still be followed.
By reading, the same holds for one case among two: a leaver that has given up its vote, and whose heir has not heard so, is warned by its goodbye but not refused, since its roster shows only the heir.

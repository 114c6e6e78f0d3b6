# Stored worlds keep opening

**The problem.** `aef3d4e` refused a folder of `ac880b5`, and every planned step changes a format. The first change of rules was already due: after `rename Ann`, `say`, and a
rename back, the stored line had only the name, and `expel Ann` took the wrong player. These were settled by argument and by tests. None is a matter of speed.

## The folder

The first design had a profile that says "migrating". It proved needless: nothing is converted, so every mixture of old and new files is readable. A start replaces the
key, the profile and then the log, each by one rename, only so that the earlier program refuses them. New records go under new keys.

## Versions and renames

A version is raised once for a release. The records of formats are compared by shape, from their roots down. Dropping the names altogether would let two fields of one type change
places unseen, so two names that both stay may not swap.

## Switching a cell's rules

Replicas of one stored cell have checkpoints at different entries: 1, 41 and 53 in the fixture `killed`. If the new program gave every line that it applied a key, they would disagree
on which lines have one, and seal different pages. So the cell's state names its rules, and `Upgrade` changes them. The coordinator puts it at the head of its entries until it has been
applied, which costs no entry or trip, and nothing in a cell that nobody visits. Later rules take an [order](upgrades.md).

| a new cell begins under | why not |
| --- | --- |
| The founder's latest rules | A founder that stored the cell before its upgrade differs from one that makes it afterwards. The fixture `birth` is that case. |
| Rules that the parent's entry names | Right in the end, but it changes the parent's state and every message of a birth. |
| The parent's, which puts off its upgrade while a birth is open | One birth whose founders are gone would hold it back for ever. |
| **The first rules** | Chosen. It costs one event in each cell's life for each release, and so it will not do for dozens. |

A cell under rules 17 is also *saved* in their layout. The hash of 4,000 random commands that `aef3d4e` recorded is thus still the test that they are applied exactly.

## The author's key

It costs 33 bytes in a line of chat, so up to 2.1 kB in a view, and 33 in a logbook entry. Events are unchanged, since a slot already names the player. A prefix of eight bytes would
be smaller, but a client could not expel or write to it. An open page has entries of both rules, so the key hides behind a third value of the tag that said whether the entry is on a building.

`expel` cannot know every name that a player has used. Demanding a key would be exact, and would break the documented `expel Bo`. It checks what its own player is shown instead.

## The fixtures

Real processes cannot be stopped between two entries of a transfer, so most fixtures are the disks of the release's own simulator. They are opened by a shell of 200 lines, since the
simulator draws its own keys and addresses and its judge must see a world from the beginning. What to expect was taken from the release, which went on from the same disks.

They found something at once. Deleting the search for avatars had left a player without one for good, if a loss had taken it and he had not been back since.

The files of 0.1.0 are in `crates/node/tests/release-0.1.0`, with the script that made them. They are three real folders, since a ban and a moderator need company.

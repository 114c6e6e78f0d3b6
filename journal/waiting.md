# Telling a player for whom they wait

**The problem.** Among five friends, four visits in ten could not play. The page said "Looking for your avatar…" for ever, and `doctor` passed or blamed the
firewall. The peer knew the keys of the voters, but no names, no dates, and after a reboot nothing that it would show.

These were settled by argument and by tests on real processes, since none is a matter of speed.

**Names.** They could be read from the avatars in the peer's replicas. But that means loading every cell, it misses cells that are not hosted, and a spare
machine has no avatar. They could go in the roster, but then a rename is a change of every group. So peers that meet swap a small list, which
includes those whom the other has never met. It is hearsay, and only ever shown to people. A peer that knows 40 others sends none.

**Dates.** The core reads no clock, so the shell tells it once what the time was at its start. A date from a friend is capped at our own present.

**The last island.** A replica that has rebooted shows nothing until it is confirmed, and a friend who said goodbye may have none. We nearly let an
unconfirmed replica answer its own player. But that bends the restart rule, and helps only hosts. Instead the *player* keeps what it last saw, as a client might: within a second or
so if the satchel changed, and otherwise every five. A folder that is known to be a copy does not show it.

**How many are needed.** A majority, not counting an own replica that is unconfirmed. Whether *another* voter is unconfirmed is not known here. So if a majority is
online and there has been no coordinator for five seconds, one more is asked for. A newcomer, which hosts nothing, cannot tell that, and may name one too few.
That was [bug 56](bug-56-status-and-doctor.md), which replaced this count.

*A wrong guess:* that a peer's standing says who is online. A peer that has yet to be tried counts as up, so for the first seconds after a start every absent voter did too. Online means
heard from, and not down since.

From a rebooted peer's start, `status` and `doctor` name the absent at once. `look` and the page take 2.5 s, which is how long any view waits before it settles for being stale.

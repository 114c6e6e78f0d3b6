"""The faults. Each begins in a settled world and heals what it broke, so none goes beyond docs/GUARANTEES.md.

At most four members of a group lose their disks at once, and at most one disk is old. The seed fixes the order of the
faults and their lengths; who coordinates what differs from run to run, as real processes do.
"""

import asyncio
import contextlib
import random
import shutil
import signal
from asyncio import sleep
from collections import Counter

MINORITY, MAJORITY = 4, 5
OUTAGE_S = 9  # Long enough to see a subscription marked, and crossings refused after that.
FAULTS = {}


def fault(function):
    FAULTS[function.__name__] = function
    return function


def busy_cell(world, rng):
    crowd = Counter(p.player.at[0] for p in world.peers if p.player.at and p.player.at[0] in world.groups)
    return rng.choice(crowd.most_common(3))[0]


def voters_of(world, cell, rng):
    """Its coordinator, then the rest in a random order."""
    coordinator, *rest = world.groups[cell]
    return [coordinator, *random.Random(rng.random()).sample(rest, len(rest))]


def busy_group(world, rng):
    return voters_of(world, busy_cell(world, rng), rng)


async def kill(peers, number=signal.SIGKILL):
    await asyncio.gather(*(peer.end(number) for peer in peers))


def start(peers):
    for peer in peers:
        peer.start()


def others(world, peers):
    return [p for p in world.peers if p not in peers]


def between(one, other):
    return [(a, b) for a in one for b in other]


def apart(one, other):
    return between(one, other) + between(other, one)


@contextlib.contextmanager
def outage(world, *sides, notice_s=0, voteless=None, cells=None):
    """Tells the checker that, for this long, peers can work only with those on their own side.

    `voteless` is a rebooted peer, which plays but counts for no majority. `cells` are those whose voters are still known.
    """
    known = {cell: voters for cell, voters in world.groups.items() if cells is None or cell in cells}
    groups = {cell: ["unconfirmed" if p is voteless else p.name for p in voters] for cell, voters in known.items()}
    world.recorder.note("outage", sides=[[p.name for p in side] for side in sides], groups=groups, notice_s=notice_s)
    for side in sides:
        for peer in side:
            peer.player.lure = [c for c, voters in known.items() if len(set(voters) & set(side) - {voteless}) <= len(voters) // 2]
    yield
    world.recorder.note("outage_over")
    for peer in world.peers:
        peer.player.lure = []


@fault
async def kill_coordinators(world, rng):
    """One after another, each while the last one's cells are still electing."""
    victims = []
    for _ in range(3):
        leading = {s["peer"]: sum(h["role"] == "coordinator" for h in s["hosted"]) for s in await world.statuses()}
        most = max(others(world, victims), key=lambda p: leading.get(p.player.key, 0))
        victims.append(most if victims else busy_group(world, rng)[0])
        await victims[-1].end()
        await sleep(rng.uniform(0.8, 2))
    start(victims)


@fault
async def kill_minority(world, rng):
    victims = busy_group(world, rng)[:MINORITY]
    await kill(victims)
    await sleep(rng.uniform(1, 5))
    start(victims)


@fault
async def kill_majority(world, rng):
    group = busy_group(world, rng)
    victims = rng.choice((group[:MAJORITY], group[-MAJORITY:]))
    await kill(victims)
    with outage(world, others(world, victims)):
        await sleep(OUTAGE_S)
    start(victims)


@fault
async def kill_everybody(world, rng):
    await kill(world.peers)
    for peer in rng.sample(world.peers, len(world.peers)):
        peer.start()
        await sleep(rng.uniform(0, 0.3))


@fault
async def reboot_everybody(world, rng):
    """With a torn write at the end of some logs."""
    await kill(world.peers)
    for peer in rng.sample(world.peers, len(world.peers)):
        peer.reboot()
        if rng.random() < 0.3:
            with open(peer.folder / "log", "ab") as log:
                log.write(rng.randbytes(rng.randrange(1, 200)))
        peer.start()
        await sleep(rng.uniform(0, 0.3))


@fault
async def crash_loop(world, rng):
    """Quick crashes and reboots, which land in elections, repairs and one another's restarts."""
    for _ in range(12):
        victims = rng.sample(world.peers, rng.randint(1, 3))
        await kill(victims)
        for peer in victims:
            if rng.random() < 0.5:
                peer.reboot()
        await sleep(rng.choice((0, 0.2, 1.3)))
        start(victims)
        await sleep(rng.uniform(0.1, 0.6))


@fault
async def pause(world, rng):
    """A coordinator that wakes to find itself deposed, and then a majority."""
    group = busy_group(world, rng)
    for peer in group[:MAJORITY]:
        peer.send_signal(signal.SIGSTOP)
    with outage(world, others(world, group[:MAJORITY])):
        await sleep(OUTAGE_S)
    for peer in group[1:MAJORITY]:
        peer.send_signal(signal.SIGCONT)
    await sleep(rng.uniform(2, 4))
    group[0].send_signal(signal.SIGCONT)


@fault
async def goodbye(world, rng):
    peer = busy_group(world, rng)[0]
    peer.note("goodbye", key=peer.player.key)
    await asyncio.gather(peer.end(rng.choice((signal.SIGTERM, signal.SIGINT))), sleep(2))
    await world.statuses()
    world.recorder.note("goodbye_over")
    peer.start()


@fault
async def wipe(world, rng):
    victims = busy_group(world, rng)[: rng.randint(2, MINORITY)]
    await kill(victims)
    await sleep(rng.choice((0, 2)))
    invite = await world.invite(rng)
    for peer in victims:
        if rng.random() < 0.5:
            peer.reboot()
        keep = rng.choice((["key"], ["key", "profile", "chunks"]))
        peer.wipe(keep)
        peer.start() if "profile" in keep else peer.start("join", invite)


@fault
async def flip_bits(world, rng):
    """In the logs of two members, and in every chunk of two more."""
    victims = busy_group(world, rng)[:MINORITY]
    await kill(victims)
    for peer in victims[::2]:
        peer.flip(peer.folder / "log", random.Random(rng.random()))
    for peer in victims[1::2]:
        chunk_rng = random.Random(rng.random())
        for chunk in (peer.folder / "chunks").iterdir():
            peer.flip(chunk, chunk_rng)
    for peer in victims:
        if rng.random() < 0.5:
            peer.reboot()
    start(victims)


@fault
async def old_backup(world, rng):
    """Five commit while cut off from four, and one of the five comes back among the four with an older disk."""
    group = busy_group(world, rng)
    small = rng.choice((group[:MINORITY], group[-MINORITY:]))
    large = others(world, small)
    turncoat = next(p for p in reversed(group) if p not in small)
    await turncoat.copy_to(world.root / "backup")
    world.network(apart(small, large))
    await sleep(rng.uniform(2, 4))
    await turncoat.end()
    turncoat.restore(world.root / "backup")
    if rng.random() < 0.7:
        turncoat.reboot()
    world.network(apart(small + [turncoat], others(world, small + [turncoat])))
    turncoat.start()
    await sleep(7)
    world.network()


@fault
async def restart_marooned(world, rng):
    """Peers restart behind a partition, knowing less than their clients, who retry what was already saved.

    They also subscribe a second time, without `seen`, which must not make the peer forget the first.
    """
    side = rng.sample(world.peers, MINORITY)
    await kill(side)
    await sleep(rng.uniform(0, 2))
    world.network(apart(side, others(world, side)))
    start(side)
    await sleep(1)
    for peer in side:
        for action_id in peer.player.decided[-2:]:
            peer.player.retry(action_id)
        if peer.player.socket:
            peer.player.send({"type": "subscribe"})
            peer.player.ask("look")
    await sleep(OUTAGE_S)
    world.network()


@fault
async def twin(world, rng):
    """A copy of a coordinator's folder runs elsewhere, and plays, while the first goes on."""
    first, second = busy_group(world, rng)[0], world.new_peer()
    first.player.restless = second.player.restless = False
    await first.copy_to(second.folder)
    await sleep(rng.uniform(0, 2))
    world.recorder.note("twin", old=first.name, new=second.name)
    second.start("run")
    await sleep(9)
    world.recorder.note("twin_over")
    await kill([first, second])
    second.player.stop()
    shutil.rmtree(second.folder)
    first.player.restless = True
    first.start()


@fault
async def newcomers(world, rng):
    """The oldest leave for good, the founder first, and strangers come."""
    for peer in world.peers[:MINORITY]:
        await peer.end(rng.choice((signal.SIGKILL, signal.SIGTERM)))
        peer.player.stop()
        world.peers.remove(peer)
        await world.add()
        await sleep(rng.uniform(0, 1))


@fault
async def split(world, rng):
    side = busy_group(world, rng)[:MINORITY]
    side += rng.sample(others(world, side), rng.randint(0, len(world.peers) // 2 - MINORITY))
    world.network(apart(side, others(world, side)))
    with outage(world, side, others(world, side)):
        await sleep(OUTAGE_S + rng.uniform(0, 4))
    world.network()


@fault
async def one_way(world, rng):
    """A coordinator and some others can send but not hear, and then hear but not send."""
    side = busy_group(world, rng)[: rng.randint(1, MINORITY)]
    for cuts in rng.sample((between(others(world, side), side), between(side, others(world, side))), 2):
        world.network(cuts)
        await sleep(rng.uniform(3, 5))
    world.network()


@fault
async def flaky(world, rng):
    """Changing pairs cannot talk, and packets are lost, repeated and late."""
    for _ in range(4):
        pairs = [(a, b) for a, b in between(world.peers, world.peers) if a.name < b.name and rng.random() < 0.3]
        world.network(pairs + [(b, a) for a, b in pairs], noise=0.05)
        await sleep(rng.uniform(1, 3))
    world.network()


@fault
async def dwindle(world, rng):
    """All but three crash, slowly enough for their groups to shed them one by one."""
    victims = rng.sample(world.peers, len(world.peers) - 3)
    world.recorder.note("dwindle", cells=sorted(world.groups))
    for peer in victims:
        await peer.end()
        await sleep(rng.uniform(0.8, 1.8))
        await world.statuses()
    world.recorder.note("dwindle_over")
    start(victims)


@fault
async def flood(world, rng):
    """Two players send far more at once than a peer keeps open, and one's coordinator crashes in the midst of it."""
    cell = busy_cell(world, rng)
    coordinator = world.groups[cell][0]
    nearest = sorted(others(world, [coordinator]), key=lambda p: not p.player.at or p.player.at[0] != cell)
    for peer in nearest[:2]:
        peer.player.burst(120)
    await sleep(rng.uniform(0, 0.1))
    await coordinator.end()
    await sleep(3)
    coordinator.start()


@fault
async def full_disks(world, rng):
    victims = busy_group(world, rng)[-MAJORITY:]
    for peer in victims:
        peer.fill_disk(True)
    await sleep(0.2)
    with outage(world, others(world, victims), notice_s=3):
        await sleep(OUTAGE_S + 1)
    for peer in victims:
        peer.fill_disk(False)

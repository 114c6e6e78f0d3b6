"""Scenes that keep one thing up for a stretch: crossing to and fro, founding cells, doing nothing, or damaging logs."""

import asyncio
import os
import time
from asyncio import sleep
from random import Random

from faults import OUTAGE_S, apart, between, others, outage

from .peer import Peer
from .scene import scene
from .shortcuts import WATCHERS, come_back, cut_power, gather, press, voters_now
from .world import World

IDLE_S = 25  # Over three leases.
SCRUB_S = 7  # One round of scrubbing, and time to write the log again.
SCRUBBED = "the log is damaged or gone"
SECTOR = 4096
COMPACTED_FROM = 2 << 20  # No shorter log is written again unless it is damaged.
HEAD = 16  # Of a frame.
SALT = slice(8, 26)  # The header, after its magic.


async def shuttle(peer: Peer, ends: list[int]) -> None:
    """Does one thing at either end, and sails back at once."""
    player = peer.player
    player.stays = ends[0]
    while True:
        if peer.runs and player.at and len(player.under_way) < 2:
            if player.at[0] == player.stays:
                player.burst(1)
                player.stays = ends[player.stays == ends[0]]
            player.burst(1)
        await sleep(0.05)


@scene
async def shuttles(world: World, rng: Random) -> None:
    """Players carry their things to and fro between two cells, while coordinators and voters of both fail."""
    ends = rng.sample(sorted(world.groups), 2)
    travellers = rng.sample(world.peers, min(WATCHERS, len(world.peers)))
    tasks = [asyncio.create_task(shuttle(peer, ends)) for peer in travellers]
    try:
        for _ in range(8):
            await sleep(rng.uniform(1, 2))
            groups = [await voters_now(world, cell, rng) for cell in ends]
            for first, *rest in rng.sample(groups, 2):
                victims = [first] * (rng.random() < 0.7) + rest[: rng.randint(0, len(rest) // 2)]
                fault = rng.choice(("power", "power", "pause", "cut", "deafen"))
                if fault == "power":
                    await cut_power(victims)
                elif fault == "pause":
                    for peer in victims:
                        peer.pause()
                elif fault == "cut":
                    world.network(apart(victims, others(world, victims)))
                else:
                    world.network(between(others(world, victims), victims))
                await sleep(rng.choice((0, 0.02, 0.1, 0.5)))
            await sleep(rng.choice((0.3, 1, 2.5)))
            await come_back(world)
    finally:
        for task in tasks:
            task.cancel()


@scene
async def dying_founders(world: World, rng: Random) -> None:
    """Up to all machines lose their power as soon as one hosts a new cell. That one is the last to come back."""
    for _ in range(6):
        if not (unborn := sorted(set(range(world.cells)) - set(world.replicas(await world.survey())))):
            return
        cell, sailors = rng.choice(unborn), rng.sample(world.peers, min(2, len(world.peers)))
        for peer in sailors:
            peer.player.stays = cell
            peer.player.burst(1)
        hosts: set[str] = set()
        deadline = time.monotonic() + 5
        while not hosts and time.monotonic() < deadline:
            hosts = set(world.replicas(await world.survey())[cell])
        await press(sailors, rng.choice((0.001, 0.02, 0.1)))
        first = rng.choice([p for p in world.peers if p.name in hosts] or world.peers)
        rest = rng.sample(others(world, [first]), rng.randrange(len(world.peers)))
        await cut_power([first, *rest])
        for peer in rest:
            await peer.back()
        await press(sailors, 3)
        await world.heal(rng)


async def version_of(peer: Peer, cell: int) -> int | None:
    return (await peer.line.insist("audit", cell=cell)).get("audit", {}).get("version")


@scene
async def idle_under_loss(world: World, rng: Random) -> None:
    """Nobody acts while packets are lost and late, so no cell may have an event. Then a minority is cut off."""
    cell = rng.choice(sorted(world.groups))
    await gather(rng.sample(world.peers, min(WATCHERS, len(world.peers))), cell)
    for peer in world.peers:
        peer.player.playing = False
    await sleep(6)
    cells = sorted({peer.player.at[0] for peer in world.peers})
    for noise in (0.02, 0.05, 0.1):
        before = [await version_of(world.peers[0], it) for it in cells]
        world.network(noise=noise)
        await sleep(IDLE_S)
        world.network()
        for it, version in zip(cells, before):
            what = f"no idle player leaves cell {it} while {noise:.0%} of packets are lost"
            world.peers[0].tried(what, version, await version_of(world.peers[0], it))
    await voters_now(world, cell, rng)
    side = rng.sample(world.peers, (len(world.peers) - 1) // 2)
    world.network(apart(side, others(world, side)), noise=0.05)
    with outage(world, side):
        await sleep(2)
        await press(others(world, side), 0.1)
        await sleep(OUTAGE_S + 2)
    for peer in world.peers:
        peer.player.playing = True


def end_of_commits(log: bytes) -> int:
    """Where the seal is, which is an empty frame and the header again. While a commit is under way, its watermark says where it began."""
    if (seal := log.find(log[: SALT.stop], 1)) > 0:
        return seal - HEAD
    watermark = (len(log.rstrip(b"\0")) - 1) // SECTOR * SECTOR
    return min(int.from_bytes(log[watermark : watermark + 8], "little"), len(log))


def damage_log(peer: Peer, rng: Random) -> str:
    path = peer.folder / "log"
    data = path.read_bytes()
    used = len(data.rstrip(b"\0"))
    how = rng.choice(("first bit", "bit", "bit", "late bit", "sector", "cut short", "removed", "replaced"))
    last = end_of_commits(data) - 1
    at = {"first bit": 0, "late bit": last}.get(how, rng.randrange(last // 10, last))
    peer.note("disk", what=f"running log: {how}", at=at, used=used)
    if how == "removed":
        path.unlink()
    elif how == "replaced":
        path.unlink()
        path.write_bytes(data[:at])
    elif how == "cut short":
        os.truncate(path, at)
    else:
        with path.open("r+b") as log:
            log.seek(at)
            log.write(bytes(SECTOR) if how == "sector" else bytes([data[at] ^ 1 << rng.randrange(8)]))
    return how


def salt_of(peer: Peer) -> bytes | None:
    """What tells one writing of the log from the next."""
    try:
        return (peer.folder / "log").read_bytes()[SALT]
    except FileNotFoundError:
        return None


@scene
async def rotting_logs(world: World, rng: Random) -> None:
    """Every running peer's log is damaged. Each must write it again, and lose nothing in the power cut that follows."""
    for _ in range(3):
        await press(world.peers, 2)
        said = {peer: peer.log.read_text().count(SCRUBBED) for peer in world.peers}
        salts = {peer: salt_of(peer) for peer in world.peers}
        old_logs = {peer.name: (peer.folder / "log").open("rb") for peer in world.peers}
        damage = {peer: damage_log(peer, rng) for peer in world.peers}
        await sleep(SCRUB_S)
        for peer, how in damage.items():
            is_new = salt_of(peer) not in (None, salts[peer])
            peer.tried(f"a running peer writes a damaged log again ({how})", True, is_new)
        silent = {p.name: how for p, how in damage.items() if p.log.read_text().count(SCRUBBED) == said[p]}
        world.say(f"    silent about it: {silent}")
        # A compaction that was due may have come before the scrubbing.
        unexplained = [name for name in silent if os.fstat(old_logs[name].fileno()).st_size < COMPACTED_FROM]
        for log in old_logs.values():
            log.close()
        world.peers[0].tried("a peer says that its log was damaged, unless a compaction was due", [], unexplained)
        world.peers[0].tried("most peers say that their log was damaged", True, 2 * len(silent) < len(world.peers))
        await press(world.peers, 2)
        await cut_power(world.peers)
        await world.heal(rng)

"""Scenes aimed at each way in which a peer saves a trip: receipts, standbys, moves, crossings, births and refusals."""

import asyncio
import time
from asyncio import sleep
from random import Random
from signal import SIGTERM

from faults import OUTAGE_S, apart, between, others, outage

from .peer import Peer
from .scene import scene
from .world import World

GATHER_S = 8
WATCHERS = 6  # Voters answer the watchers of a cell that has at most eight.


async def gather(peers: list[Peer], cell: int) -> None:
    """They sail there, and play without leaving until the next heal."""
    deadline = time.monotonic() + GATHER_S
    for peer in peers:
        peer.player.stays = cell
    while time.monotonic() < deadline and any(p.runs and (p.player.at or [None])[0] != cell for p in peers):
        await sleep(0.1)


async def voters_now(world: World, cell: int, rng: Random) -> list[Peer]:
    """The coordinator, then the rest at random. Both change as players come."""
    for _ in range(40):
        if cell not in world.not_whole(await world.survey()):
            break
        await sleep(0.5)
    first, *rest = world.groups[cell]
    return [first, *rng.sample(rest, len(rest))]


async def press(peers: list[Peer], seconds: float) -> None:
    """They act and look ten times a second, so that something is under way whenever a fault lands."""
    for _ in range(max(1, round(seconds * 10))):
        for peer in peers:
            peer.player.burst(peer.runs and len(peer.player.under_way) < 8)
        await sleep(min(seconds, 0.1))


async def cut_power(peers: list[Peer]) -> None:
    for peer in peers:
        peer.stop()
    for peer in peers:
        await peer.gone()
        if peer.marks.exists():
            peer.reboot()


async def come_back(world: World) -> None:
    world.network()
    for peer in world.peers:
        await peer.back()


async def small_audience(world: World, rng: Random) -> tuple[int, list[Peer]]:
    cell = rng.choice(sorted(world.groups)[3:] or sorted(world.groups))
    watchers = rng.sample(world.peers, min(WATCHERS, len(world.peers)))
    await gather(watchers, cell)
    return cell, watchers


@scene
async def deaf_coordinator(world: World, rng: Random) -> None:
    """A coordinator reaches a bare majority, or one fewer, and hears no voter. Most of those then lose their power."""
    cell, watchers = await small_audience(world, rng)
    for _ in range(5):
        await sleep(2)
        first, *rest = await voters_now(world, cell, rng)
        reached = (len(rest) + 1) // 2 - (rng.random() < 0.3)
        world.network(between(rest, [first]) + between([first], rest[reached:]))
        await press(watchers, rng.choice((0.1, 0.2, 0.4)))
        await cut_power([first, *rest][: len(rest) // 2])
        world.network()
        await press(watchers, 2)
        await come_back(world)


@scene
async def blackouts(world: World, rng: Random) -> None:
    """Every machine loses its power at one instant, in the middle of quick play."""
    _, watchers = await small_audience(world, rng)
    for _ in range(3):
        await press(watchers, 1)
        await press(world.peers, rng.uniform(0.005, 0.08))
        await cut_power(world.peers)
        await come_back(world)
        await world.plateau(world.groups, "everybody is back")


@scene
async def false_alarms(world: World, rng: Random) -> None:
    """A coordinator falls silent for about as long as its standby waits, and then goes on as if it still led."""
    cell, watchers = await small_audience(world, rng)
    for _ in range(10):
        first, *rest = await voters_now(world, cell, rng)
        court = [first, *(p for p in watchers[:3] if p not in rest)]
        cuts = rng.choice((apart(court, others(world, court)), between([first], watchers))) * rng.randrange(2)
        world.network(cuts)
        first.pause(not cuts)
        await press(watchers, rng.choice((0.2, 0.3, 0.5, 0.8, 1.5)))
        if rng.random() < 0.3:
            rest[0].stop()
        await come_back(world)
        await press(watchers, 1)


@scene
async def ocean(world: World, rng: Random) -> None:
    """The players of two continents take turns in a cell, and its voters die while it moves towards them."""
    world.overseas = rng.sample(world.peers, len(world.peers) // 2)
    world.network()
    cell, elsewhere = rng.sample(sorted(world.groups), 2)
    await sleep(15)
    for players in (world.overseas, others(world, world.overseas), world.overseas):
        await asyncio.gather(gather(players[:WATCHERS], cell), gather(others(world, players), elsewhere))
        for _ in range(4):
            await sleep(rng.uniform(3, 12))
            voters = await voters_now(world, cell, rng)
            world.say(f"    near the players, coordinator first: {''.join('01'[p in players] for p in voters)}")
            await cut_power(rng.sample(voters, rng.randint(0, min(2, (len(voters) - 1) // 2))))
            await sleep(rng.uniform(0, 2))
            await come_back(world)
    world.overseas = []


@scene
async def frozen_harbour(world: World, rng: Random) -> None:
    """A majority dies as everybody sets sail for its cell, whose coordinator has only just heard from it."""
    for spares_coordinator in (True, False):
        cell, _ = await small_audience(world, rng)
        await sleep(3)
        voters = await voters_now(world, cell, rng)
        victims = voters[spares_coordinator:][: len(voters) // 2 + 1]
        for peer in world.peers:
            peer.player.lure = [cell]
        for peer in rng.sample(world.peers, len(world.peers) // 3):
            peer.player.stays = cell
            peer.player.burst(1)
        for peer in victims:
            peer.stop()
        await asyncio.gather(*(peer.gone() for peer in victims))
        with outage(world, others(world, victims)):
            await sleep(OUTAGE_S)
            if spares_coordinator:
                await world.plateau()
        await world.heal(rng)


@scene
async def rival_births(world: World, rng: Random) -> None:
    """Everybody sails for a cell that nobody has entered, while the world splits and machines lose their power."""
    for _ in range(6):
        if not (unborn := sorted(set(range(world.cells)) - set(world.replicas(await world.survey())))):
            return
        cell = rng.choice(unborn)
        for peer in world.peers:
            peer.player.stays = cell
        await press(world.peers, rng.uniform(0.01, 0.14))
        side = rng.sample(world.peers, len(world.peers) // 2)
        world.network(rng.choice(([], apart(side, others(world, side)), between(side, others(world, side)))))
        await cut_power(rng.sample(world.peers, rng.randint(0, len(world.peers) // 3)))
        await sleep(rng.uniform(0.5, 4))
        await come_back(world)
        await sleep(4)


@scene
async def hurried_joins(world: World, rng: Random) -> None:
    """Newcomers lose their power in the middle of joining, and so do some of their hosts. As many others then leave."""
    for leaver in rng.sample(world.peers[1:], 3):
        newcomer = await world.join()
        while not newcomer.player.key and newcomer.process:
            await sleep(0.005)
        await sleep(rng.choice((0, 0.05, 0.15, 0.4)))
        await cut_power([newcomer, *rng.sample(world.peers[:-1], len(world.peers) // 4)])
        await world.heal(rng)
        leaver.stop(SIGTERM)
        await leaver.gone()
        leaver.player.stop()
        world.peers.remove(leaver)


@scene
async def full_cell(world: World, rng: Random) -> None:
    """Everybody asks more of one cell than it can take, while its coordinators die. A refusal must stay one."""
    cell = rng.choice(sorted(world.groups))
    await gather(world.peers, cell)
    for _ in range(2):
        first, *_ = await voters_now(world, cell, rng)
        for step in range(60):
            for peer in world.running:
                peer.player.shout(min(6, 30 - len(peer.player.under_way)))
            if step == 40:
                first.stop()
            await sleep(0.1)
        await first.back(reboot=True)

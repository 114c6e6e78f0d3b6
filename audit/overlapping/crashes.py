"""Scenes of crashes, pauses, partitions and bad disks, each landing in the repair of the last."""

import asyncio
import time
from asyncio import sleep
from signal import SIGKILL, SIGTERM

from faults import apart, between, others
from player import action_ids

from .scene import follow_advice, scene
from .world import RESUME_S


@scene
async def late_removal(world, rng):
    """A follower dies, and the rest of a majority 0.3 s later. The first returns after 6 s, which restores the majority."""
    cell, (_, first, *rest) = world.target(rng)
    first.stop()
    await sleep(0.3)
    for peer in rest[: (len(rest) + 1) // 2]:
        peer.stop()
    await sleep(6)
    await first.back()
    await world.plateau([cell], f"{first.name} restored the majority")


@scene
async def volley(world, rng):
    """Most of a group dies, 0.1 to 1 s apart, and so during its own repair. The first victims return."""
    _, group = world.target(rng)
    victims = rng.sample(group, min(len(group) - 1, len(group) // 2 + rng.randint(1, 3)))
    for peer in victims:
        peer.pause() if rng.random() < 0.2 else peer.stop(rng.choice((SIGKILL, SIGKILL, SIGKILL, SIGTERM)))
        await sleep(rng.uniform(0.1, 1))
    await sleep(rng.choice((0, 2, 6, 20)))
    for peer in victims[: rng.randint(1, 3)]:
        await peer.back(reboot=rng.random() < 0.2)
    await follow_advice(world, rng)


@scene
async def chaos(world, rng, steps=45, gaps=(0.05, 0.1, 0.3, 0.5, 0.8, 1, 1.3, 2, 3)):
    """Every kind of fault, each while the earlier ones are still in force."""
    most_down, filled = rng.choice((0.3, 0.5, 0.7)) * len(world.peers), []
    for _ in range(steps):
        down, luck = others(world, world.running), rng.random()
        peer = rng.choice(world.running or world.peers)
        if down and (luck < 0.3 or len(down) > most_down):
            await rng.choice(down).back(reboot=rng.random() < 0.35, moves=rng.random() < 0.1 and len(world.peers) > 8)
        elif 0.3 <= luck < 0.33:
            peer.fill_disk(True)
            filled.append(peer)
        elif luck < 0.7:
            peer.pause() if luck > 0.6 else peer.stop(SIGTERM if luck > 0.48 else SIGKILL)
        elif luck < 0.82:
            side = rng.sample(world.peers, rng.randint(1, len(world.peers) // 2))
            rest = others(world, side)
            pairs = [pair for pair in between(world.peers, world.peers) if rng.random() < 0.3]
            cuts = rng.choice((apart(side, rest), apart(side, rest), between(side, rest), between(rest, side), pairs))
            world.network(cuts, noise=rng.choice((0, 0, 0.03)), lags={peer: rng.choice((0, 0.05, 0.3))})
        elif luck < 0.9:
            world.network()
        elif luck < 0.95:
            await world.keep_copy(peer)
        else:
            await world.spoil_disk(rng.choice([p for p in world.running if p.old] or [peer]), rng)
        await sleep(rng.choice(gaps))
    for peer in filled:
        peer.fill_disk(False)
    if rng.random() < 0.7 and world.running:
        await follow_advice(world, rng)


@scene
async def slow_chaos(world, rng):
    """The same, with faults that last until voters promise."""
    await chaos(world, rng, 36, (0, 0, 0, 0, 0.2, 0.5, 1, 2, 6, 20))


@scene
async def long_pause(world, rng):
    _, group = world.target(rng)
    victims = group[: rng.randint(1, len(group) - 1)]
    for peer in victims:
        peer.pause()
        await sleep(rng.choice((0, 0, 0.4)))
    await sleep(rng.uniform(30, 90))
    if world.running:
        rng.choice(world.running).stop()


@scene
async def long_split(world, rng):
    """Until voters promise, with goodbyes and reboots on both sides. Then the line moves."""
    _, group = world.target(rng)
    side = group[: len(group) // 2]
    side += rng.sample(others(world, group), len(others(world, group)) // 2)
    world.network(apart(side, others(world, side)))
    await sleep(rng.uniform(0, 3))
    leavers = rng.sample(world.peers, min(len(world.peers) // 2, 4))
    for peer in leavers:
        peer.stop(SIGTERM)
        await sleep(rng.uniform(0, 1))
    await sleep(rng.uniform(5, 20))
    for peer in leavers:
        await peer.back(reboot=rng.random() < 0.5)
    await sleep(rng.uniform(10, 20))
    side = rng.sample(world.peers, len(world.peers) // 2)
    world.network(rng.choice((apart, apart, between))(side, others(world, side)))
    await sleep(rng.uniform(18, 35))


@scene
async def twin_in_a_split(world, rng):
    """A copy of a voter's folder runs and plays on the other side of a partition, until voters promise, and on after it."""
    if len(world.peers) < 9:
        return
    _, (first, *rest) = world.target(rng)
    second, world.disk_spent = world.new_peer(), True
    await first.copy_to(second.folder)
    side = rest[:4] + rng.sample(others(world, [first, *rest]), (len(world.peers) - 9) // 2)
    world.network(apart([second, *side], others(world, side)))
    second.start("run")
    await sleep(rng.choice((6, 35)))
    world.network()
    await sleep(8)
    first.stop(), second.stop(), second.player.stop()


@scene
async def heavy_repair(world, rng):
    """A logbook is filled to some megabytes. Its hosts then die one by one, each while the last one's copy is under way."""
    cell, _ = world.target(rng)
    for peer in world.peers[:8]:
        peer.player.floods = cell
    await sleep(10)
    for peer in world.peers:
        peer.player.floods = None
    for _ in range(12):
        hosts = world.replicas(await world.survey())[cell]
        if len(down := others(world, world.running)) > len(world.peers) // 3:
            await down[0].back(reboot=rng.random() < 0.3)
        rng.choice([p for p in world.running if p.name in hosts] or world.running).stop(rng.choice((SIGKILL, SIGKILL, SIGTERM)))
        await sleep(rng.uniform(1, 2.5))
    await follow_advice(world, rng)


@scene
async def restart_storm(world, rng):
    """Everybody crashes or reboots, and again while the world is coming back."""
    for _ in range(3):
        for peer in rng.sample(world.peers, len(world.peers)):
            peer.stop(rng.choice((SIGKILL, SIGKILL, SIGTERM)))
            await sleep(rng.choice((0, 0, 0.1, 0.3)))
        for peer in rng.sample(world.peers, rng.randint(len(world.peers) // 2, len(world.peers))):
            await peer.back(reboot=rng.random() < 0.5)
            await sleep(rng.choice((0, 0.1, 0.5)))
        await sleep(rng.choice((1, 4, 18)))


@scene
async def old_disk(world, rng):
    """One voter comes back old or empty among a cut-off minority, for long enough to promise."""
    _, group = world.target(rng)
    turncoat = next((p for p in group if p.old), None) or rng.choice(group)
    await world.keep_copy(turncoat)
    small = [p for p in group if p is not turncoat][: len(group) // 2]
    small += rng.sample(others(world, group), len(others(world, group)) // 2)
    world.network(apart(small, others(world, small)))
    await sleep(rng.uniform(0.5, 3))
    await world.spoil_disk(turncoat, rng)
    world.network(apart(small + [turncoat], others(world, small + [turncoat])))
    await turncoat.back()
    await sleep(rng.choice((8, 40)))


@scene
async def restless_lookers(world, rng):
    """A few players on slow lines look ten times a second, through a cut and on after it."""
    lookers = rng.sample(world.peers, min(3, len(world.peers) // 3))
    lags = dict.fromkeys(lookers, 0.06)

    async def keep_looking(peer):
        while True:
            await peer.line.ask("look")
            await sleep(0.1)

    tasks = [asyncio.create_task(keep_looking(peer)) for peer in lookers]
    world.network(apart(lookers, others(world, lookers)), lags=lags)
    await sleep(4)
    world.network(lags=lags)
    since, deadline = next(action_ids), time.monotonic() + RESUME_S
    while (idle := [p.name for p in lookers if p.player.last_saved < since]) and time.monotonic() < deadline:
        await sleep(0.5)
    world.peers[0].tried("those who keep looking play again after a cut", [], idle)
    for task in tasks:
        task.cancel()

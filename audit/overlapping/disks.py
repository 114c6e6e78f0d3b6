"""Scenes that spoil the disks on which the most rests: the founder's, and those of groups of two to four."""

from asyncio import sleep
from random import Random
from signal import SIGTERM

from faults import apart, others

from .scene import scene
from .world import World


@scene
async def founders_disk(world: World, rng: Random) -> None:
    """The founder comes back old, and then empty, each time among a cut-off minority."""
    founder = world.peers[0]
    for old in (1, 0):
        await world.keep_copy(founder)
        await sleep(rng.uniform(1, 4))
        side = rng.sample(world.peers[1:], (len(world.peers) - 1) // 2)
        world.network(apart(side, others(world, side)))
        await sleep(rng.uniform(0.3, 3))
        founder.tried("the founder's disk is spoiled", True, await world.spoil_disk(founder, rng, old, fewest=2))
        world.network(apart([founder, *side], others(world, [founder, *side])))
        await founder.back()
        await sleep(8)
        await world.heal(rng)


async def spoil_among(world: World, rng: Random, size: int) -> None:
    """All but so many say goodbye. One of those comes back old, and then one empty, while another has fallen behind."""
    friends = rng.sample(world.peers, size)
    for peer in others(world, friends):
        peer.stop(SIGTERM)
        await peer.gone()
    await world.plateau(world.groups, "all who left said goodbye")
    for old in (1, 0):
        hosts = world.replicas(await world.survey())
        lone = {h["voters"][0] for cell in hosts.values() for h in cell.values() if len(h["voters"]) == 1}
        if not (candidates := [peer for peer in friends if peer.name not in lone]):
            return  # The loss of a lone voter's disk is not survived.
        victim = rng.choice(candidates)
        laggard = rng.choice([peer for peer in friends if peer is not victim])
        await world.keep_copy(victim)
        await sleep(rng.uniform(1, 7))
        if size > 2:
            world.network(apart([laggard], others(world, [laggard])))
            await sleep(0.4)
        if await world.spoil_disk(victim, rng, old, fewest=2):
            world.network(apart([victim, laggard], others(world, [victim, laggard])))
            await victim.back()
            await sleep(9)
        silent, _ = await world.plateau(world.groups, f"only one disk of {size} is spoiled, and all of them run")
        if silent:
            return
        await sleep(8)
        world.disk_spent = False


@scene
async def disk_of_two(world: World, rng: Random) -> None:
    await spoil_among(world, rng, 2)


@scene
async def disk_of_three(world: World, rng: Random) -> None:
    await spoil_among(world, rng, 3)


@scene
async def disk_of_four(world: World, rng: Random) -> None:
    await spoil_among(world, rng, 4)

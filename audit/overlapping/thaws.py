"""Scenes of outages that last until voters promise, in a world with thaws. In one without, they are merely long."""

import shutil
from asyncio import sleep
from signal import SIGKILL, SIGTERM

from faults import apart, others, outage

from .scene import scene


@scene
async def thaw_released(world, rng):
    """A majority is away until the rest have promised. One comes back while promisers crash."""
    cell, group = world.target(rng)
    victims, left = group[: (len(group) + 1) // 2], group[(len(group) + 1) // 2 :]
    for peer in victims:
        peer.stop()
    with outage(world, world.running, cells=[cell]):
        await sleep(rng.uniform(17, 30))
    for peer in rng.sample(left, min(2, len(left))):
        peer.stop()
        await peer.back()
    await rng.choice(victims).back()
    await world.plateau([cell], "a majority, with its disks current, is back")


@scene
async def thaw_by_turns(world, rng):
    """Voters come three at a time, and never meet. After the second turn a majority and one more have been online."""
    cell, group = world.target(rng)
    rng.shuffle(group)
    for peer in group[3:]:
        peer.stop()
    with outage(world, world.running, cells=[cell]):
        await sleep(32)
    for peer in group[:3]:
        peer.stop(rng.choice((SIGKILL, SIGTERM)))
    for peer in group[:3]:
        await peer.gone()
    for peer in group[3:6]:
        await peer.back(reboot=rng.random() < 0.5)
    await sleep(rng.uniform(14, 22))
    if rng.random() < 0.5 and (bystanders := [p for p in world.running if p not in group]):  # Perhaps a custodian or a holder.
        for peer in rng.sample(bystanders, min(2, len(bystanders))):
            peer.stop()
            await peer.back()
    await world.plateau()
    if rng.random() < 0.5:  # The other six come back behind a partition, with logs from before the thaw.
        old = group[:3] + group[6:]
        world.network(apart(old, others(world, old)))
        for peer in old:
            await peer.back()
        await sleep(20)


@scene
async def old_promise(world, rng):
    """A voter's folder is copied before or while it promises, and is put back during the cell's next outage."""
    cell, group = world.target(rng)
    voter = rng.choice([p for p in group if p is not world.peers[0]])
    voter.old = voter.old and shutil.rmtree(voter.old)
    for peer in [p for p in group if p is not voter][: len(group) // 2 + 1]:
        peer.stop()
    await sleep(rng.choice((2, 20, 20)))
    await world.keep_copy(voter)
    await sleep(rng.choice((0, 18)))
    await world.heal(rng)
    await world.spoil_disk(voter, rng, old=1)
    group = [p for p in world.groups[cell] if p is not voter]
    for peer in rng.sample(group, (len(group) + 1) // 2):
        peer.stop()
    await voter.back()
    await sleep(rng.choice((3, 25)))


@scene
async def custodian_leaves(world, rng):
    """Voters promise. Their custodian then loses its majority, and they regain theirs."""
    cell, group = world.target(rng)
    victims = group[: (len(group) + 1) // 2]
    for peer in victims:
        peer.stop()
    await sleep(22)
    statuses = await world.survey()
    thaws = [w["thaw"] for s in statuses.values() for w in s["waiting"] if cell in w["cells"] and w["thaw"]]
    hosts = world.replicas(statuses)[thaws[0]["custodian"]] if thaws else {}
    for peer in others(world, group):
        if peer.name in hosts:
            peer.stop()
    await rng.choice(victims).back()
    await world.plateau([cell], "a majority, with its disks current, is back")

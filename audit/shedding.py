"""Faults that strike while a group changes its voters. They follow the rules of faults.py.

On loopback a removal commits within milliseconds, so the coordinator's line is made slow, and is cut as it dies. Where
one voter died, that is when the coordinator's `status` has dropped it and the others have yet to hear. Where two died, it
is when a follower's has dropped the first, since the second's removal is then likely to be in the logs and uncommitted.
"""

import time
from asyncio import sleep

from faults import MAJORITY, MINORITY, OUTAGE_S, apart, busy_cell, fault, kill, others, start, voters_of
from owners import resumes
from player import action_ids
from world import within

LAG_S = 0.1  # Each way.
NOTICE_S = 10  # Groups notice "in about a second". After this long the coordinator dies anyway.


async def roster(peer, cell):
    reply = await within(2, peer.player.ask("status")) or {}
    return next((h["voters"] for h in reply.get("status", {}).get("hosted", ()) if h["cell"] == cell), None)


async def strike(world, rng, first, deaths):
    """`first` voters die. As they are shed, the coordinator and more follow, making `deaths` in all."""
    cell = busy_cell(world, rng)
    coordinator, *rest = voters_of(world, cell, rng)
    shed, further, survivors = rest[:first], rest[first : deaths - 1], rest[deaths - 1 :]
    for peer in world.peers:
        peer.player.lure = [cell]
    world.network(lags={coordinator: LAG_S})
    await sleep(1)
    await kill(shed)
    witness, deadline = coordinator if first == 1 else survivors[0], time.monotonic() + NOTICE_S
    while time.monotonic() < deadline:
        if (voters := await roster(witness, cell)) and any(p.player.key not in voters for p in shed):
            break
        await sleep(0.01)
    await sleep(rng.uniform(0, LAG_S))
    world.network(apart([coordinator], others(world, [coordinator])))
    await kill([coordinator, *further])
    names = {p.player.key: p.name for p in world.everybody}
    rosters = {p.name: [names.get(key) for key in await roster(p, cell) or ()] for p in survivors}
    world.recorder.note("shedding", cell=cell, dead=[p.name for p in (coordinator, *shed, *further)], rosters=rosters)
    return cell, coordinator, shed, further, rosters


async def replace(world, coordinator):
    """It never comes back."""
    coordinator.player.stop()
    world.peers.remove(coordinator)
    world.network()
    await world.add()


@fault
async def shed_and_die(world, rng):
    """Five of the nine are left, which is a majority of the group before and after. The cell must go on."""
    for first in (1, 2):
        cell, coordinator, shed, further, _ = await strike(world, rng, first, MINORITY)
        await resumes(world, cell, "a majority outlived a coordinator that was shedding")
        start(shed + further)
        await replace(world, coordinator)
        await world.settle()


@fault
async def half_finishes(world, rng):
    """Four are left: half of the eight, and a majority of the seven if the second removal has reached their logs.

    A client cannot see logs. So they must go on only if each names a group in which the living are a majority.
    Otherwise they may, and must once one more is back.
    """
    cell, coordinator, shed, (back, last), rosters = await strike(world, rng, 2, MAJORITY)
    living = {p.name for p in world.peers if p.process}
    since = next(action_ids)
    if all(2 * len(living & set(voters)) > len(voters) for voters in rosters.values()):
        await resumes(world, cell, "the living were a majority of the group that each of them named")
    else:
        await sleep(OUTAGE_S)
    world.recorder.note("half", cell=cell, went_on=any(p.player.saved_in.get(cell, 0) > since for p in world.peers))
    back.start()
    await resumes(world, cell, "five of the nine were there again")
    start([*shed, last])
    await replace(world, coordinator)

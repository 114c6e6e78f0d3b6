"""Scenes of coming and going: goodbyes, newcomers, invites and expulsions."""

import time
from asyncio import sleep
from signal import SIGKILL, SIGTERM

from faults import others

from .scene import scene
from .world import WORKS_S


@scene
async def shrink_and_grow(world, rng):
    """All but one to three leave. Sometimes those leave too, and the others come back first."""
    order, left = rng.sample(world.peers, len(world.peers)), rng.randint(1, 3)
    await world.keep_copy(order[-1])
    manners, gap = rng.choice(((SIGTERM,), (SIGTERM, SIGKILL), (SIGKILL,))), rng.choice((0.5, 1.5, 3))
    for peer in order[left:]:
        peer.stop(rng.choice(manners))
        await sleep(gap * rng.uniform(0.5, 1.5))
    await world.plateau(world.groups if manners == (SIGTERM,) and gap == 3 else (), "each had two seconds for its goodbye")
    await sleep(rng.uniform(3, 10))
    if rng.random() < 0.6:
        for peer in order[:left]:
            peer.stop(rng.choice((SIGKILL, SIGTERM)))
            await sleep(rng.choice((0, 2)))
        for peer in order[left:]:
            await peer.back(reboot=rng.random() < 0.5)
        await sleep(rng.choice((5, 25, 45)))


@scene
async def last_one_returns(world, rng):
    """All say goodbye, one after another. A world is open while whoever was last in it is online, also after a reboot."""
    *order, last = rng.sample(world.peers, len(world.peers))
    for peer in [*order, last]:
        peer.stop(SIGTERM)
        await peer.gone()
        await sleep(rng.uniform(0, 0.5))
    await last.back(reboot=rng.random() < 0.7)
    await world.plateau(world.groups, f"{last.name}, who left last, is back")


@scene
async def mass_goodbye(world, rng):
    """Two in three say goodbye within two seconds."""
    leavers = rng.sample(world.peers, len(world.peers) * 2 // 3)
    for peer in leavers:
        peer.stop(SIGTERM)
        await sleep(rng.uniform(0, 4 / len(leavers)))
    await sleep(3)
    await world.plateau(world.groups, "all who left said goodbye")
    for peer in leavers:  # A goodbye may linger, and until it ends the leaver may be why a cell answers.
        await peer.gone()
    await world.plateau(world.groups, "all who left said goodbye, and have ended")


@scene
async def churn(world, rng):
    """Half of the peers leave for good and newcomers join, while others crash and return."""
    for peer in rng.sample(world.peers[1:], min(len(world.peers) // 2, 56 - len(world.everybody))):
        await world.join()
        await sleep(rng.uniform(1, 3))
        peer.stop(rng.choice((SIGKILL, SIGTERM))), peer.player.stop(), world.peers.remove(peer)
        crasher = rng.choice(world.peers[1:])
        if crasher.player.key:
            crasher.stop()
            await sleep(rng.uniform(0, 2))
            await crasher.back(reboot=rng.random() < 0.3)


@scene
async def invite_race(world, rng):
    """Three newcomers use an invite for one, and a fourth a withdrawn one, while peers crash."""
    once, withdrawn = await world.new_invite(uses=1), await world.new_invite()
    code, text = await world.peers[0].cli("withdraw", withdrawn)
    world.peers[0].tried("`withdraw` exits 0", 0, code and text)
    newcomers = [await world.join(invite=invite) for invite in (once, once, once, withdrawn)]
    for peer in newcomers:
        world.peers.remove(peer)
    for peer in rng.sample(world.peers, len(world.peers) // 2):
        peer.stop()
        await sleep(rng.uniform(0, 0.1))
    await sleep(rng.uniform(0, 5))
    for peer in world.peers:
        await peer.back()
    for _ in range(WORKS_S):
        await sleep(1)
        states = [(await p.line.ask("status", 3)).get("status", {}).get("admission", {}).get("state", "applying") for p in newcomers]
        if "applying" not in states:
            break
    admitted = [p for p, state in zip(newcomers, states) if state == "admitted"]
    world.peers[0].tried(f"an invite for one admits one ({states})", 1, len([p for p in admitted if p.invite == once]))
    world.peers[0].tried("a withdrawn invite admits nobody", False, newcomers[-1] in admitted)
    for peer in newcomers:
        if peer in admitted:
            world.peers.append(peer)
        else:
            peer.stop()
            peer.player.stop()


@scene
async def expel(world, rng):
    """A coordinator and its guests are expelled while others are down or cut off. Later it is invited anew."""
    founder = world.peers[0]
    victim = next(p for p in world.target(rng)[1] if p is not founder)
    guests = [await world.join(victim) for _ in range(rng.choice((1, 4)))]
    deadline = time.monotonic() + WORKS_S
    while not all(guest.player.last_saved for guest in guests) and time.monotonic() < deadline:
        await sleep(0.2)
    await sleep(rng.choice((0, 12)))
    away = rng.sample(rest := others(world, [founder, victim, *guests]), len(rest) // 3)
    for peer in away:
        peer.stop() if rng.random() < 0.5 else peer.pause()
    await sleep(rng.uniform(0, 2))
    code, text = await founder.cli("expel", victim.player.key, "--yes")
    founder.tried("`expel` exits 0", 0, code and text)
    world.peers[:] = others(world, [victim, *guests])
    await sleep(rng.uniform(0, 3))
    for peer in rng.sample(world.peers, len(world.peers) // 4):
        peer.stop()
        await sleep(rng.uniform(0, 1))
    await world.heal(rng)
    await sleep(5)
    world.recorder.note("expelled", peers=[p.name for p in (victim, *guests)])
    for peer in (victim, guests[0]):
        status = (await peer.line.ask("status")).get("status", {})
        peer.tried("the expelled are told", "expelled", status.get("admission", {}).get("state"))
        peer.tried("the expelled read a cell", False, (await peer.line.ask("audit", 4, cell=0)).get("type") == "audit")
    await sleep(3)
    world.recorder.note("expelled_over")
    for guest in guests:
        guest.stop(), guest.player.stop()
    victim.stop()
    await victim.gone()
    victim.invite, victim.rejoins = await world.new_invite(), True
    world.peers.append(victim)


@scene
async def killed_in_goodbye(world, rng):
    """Voters are killed in the middle of their goodbyes, one after another. Each returns before the next leaves."""
    _, group = world.target(rng)
    for peer in group[:6]:
        peer.stop(SIGTERM)
        await sleep(rng.choice((0.005, 0.02, 0.05, 0.2, 0.6)))
        peer.leaving.kill()
        await sleep(rng.choice((0, 1, 3)))
        await peer.back()
        await sleep(rng.uniform(0, 2))
    await world.plateau(world.groups, "everybody is back, with a current disk")

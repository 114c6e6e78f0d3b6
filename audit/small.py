"""The faults of a small world: three to eight peers, of whom the first is always on, and in which all who run vote."""

import contextlib
import itertools
import json
import signal
import subprocess
import time
from asyncio import sleep
from collections import Counter

import faults
import ws
from faults import OUTAGE_S, apart, kill, others, outage, start
from player import action_ids
from world import RECOVERY_S, spawn, within

PEERS = range(3, 9)
APART_S = 4  # Between departures that are to be noticed one by one.
PLAY_S = 15
FAULTS = {name: faults.FAULTS[name] for name in ("kill_everybody", "reboot_everybody", "crash_loop", "flood")}


def fault(function):
    FAULTS[function.__name__] = function
    return function


def send(peers, number):
    for peer in peers:
        peer.send_signal(number)


async def play(peers, what):
    since, deadline = next(action_ids), time.monotonic() + PLAY_S
    while (idle := [p.name for p in peers if p.player.last_saved < since]) and time.monotonic() < deadline:
        await sleep(0.05)
    peers[0].tried(what, [], idle)


async def drain(world, rng, number=signal.SIGKILL, friends_left=0):
    """Friends vanish one by one, until the always-on peer votes alone. Returns it and all friends, those who are left first."""
    spare, *friends = world.peers
    rng.shuffle(friends)
    for friend in friends[friends_left:]:
        friend.send_signal(number) if number == signal.SIGSTOP else await friend.end(number)
        await sleep(APART_S)
    await play([spare, *friends[:friends_left]], "those who are left of a slow drain play")
    reply = await within(2, spare.player.ask("status"))
    voters = {h["cell"]: h["voters"] for h in reply["status"]["hosted"]} if reply else {"every cell": None}
    alone = [cell for cell in voters if voters[cell] == [spare.player.key]]
    spare.tried("the always-on peer votes alone", [], [cell for cell in voters if cell not in alone])
    world.groups = {cell: [spare] for cell in alone}
    return spare, friends


@fault
async def kill_always_on(world, rng):
    spare, *friends = world.peers
    await spare.end()
    await play(friends, "friends play without the always-on peer")
    await sleep(2)
    spare.start()


@fault
async def pause_always_on(world, rng):
    spare, *friends = world.peers
    spare.send_signal(signal.SIGSTOP)
    await play(friends, "friends play while the always-on peer is paused")
    await sleep(2)
    spare.send_signal(signal.SIGCONT)


@fault
async def cut_off_always_on(world, rng):
    side = world.peers[: (len(world.peers) - 1) // 2]
    world.network(apart(side, others(world, side)))
    with outage(world, side, others(world, side)):
        await sleep(OUTAGE_S)
    world.network()


@fault
async def kill_half(world, rng):
    """Rounded up, and at one instant. The rest must not make themselves a majority."""
    victims = rng.sample(world.peers, (len(world.peers) + 1) // 2)
    await kill(victims)
    with outage(world, others(world, victims)):
        await sleep(OUTAGE_S)
    start(victims)


@fault
async def split_in_halves(world, rng):
    """With crashes and reboots on either side meanwhile."""
    side = rng.sample(world.peers, len(world.peers) // 2)
    world.network(apart(side, others(world, side)))
    await sleep(rng.uniform(0.8, 3))
    victims = rng.sample(world.peers, rng.randint(0, 2))
    await kill(victims)
    for peer in victims:
        if rng.random() < 0.5:
            peer.reboot()
    start(victims)
    await sleep(4)
    world.network()


@fault
async def demoted_return_without_the_voter(world, rng):
    spare, friends = await drain(world, rng)
    await spare.end()
    start(friends)
    with outage(world, friends):
        await sleep(OUTAGE_S)
    if rng.random() < 0.5:
        spare.reboot()
    spare.start()


@fault
async def demoted_wake_behind_a_partition(world, rng):
    spare, friends = await drain(world, rng, signal.SIGSTOP)
    world.network(apart([spare], friends))
    send(friends, signal.SIGCONT)
    with outage(world, [spare], friends):
        await sleep(OUTAGE_S)
    world.network()


@fault
async def pair_then_pause_voter(world, rng):
    spare, friends = await drain(world, rng, friends_left=1)
    spare.send_signal(signal.SIGSTOP)
    start(friends[1:])
    with outage(world, friends):
        await sleep(OUTAGE_S)
    spare.send_signal(signal.SIGCONT)


@fault
async def goodbyes(world, rng):
    *leavers, last = order = rng.sample(world.peers, len(world.peers))
    for peer in leavers:
        await peer.end(signal.SIGTERM)
        await sleep(1)
    await play([last], "the last one plays after the others' goodbyes")
    await last.end()
    start(order)


@fault
async def chaos(world, rng):
    down, paused = [], []
    for _ in range(22):
        peer, luck = rng.choice(world.peers), rng.random()
        if peer in down:
            down.remove(peer)
            peer.start()
        elif peer in paused:
            paused.remove(peer)
            peer.send_signal(signal.SIGCONT)
        elif luck < 0.4:
            await peer.end()
            down.append(peer)
            if luck < 0.12:
                peer.reboot()
        elif luck < 0.7:
            paused.append(peer)
            peer.send_signal(signal.SIGSTOP)
        else:
            world.network(apart([peer], others(world, [peer])) if luck < 0.85 else ())
        await sleep(rng.choice((0.05, 0.5, 1.1, 1.3, 2)))
    world.network()
    send(paused, signal.SIGCONT)
    start(down)


@fault
async def wipe_one(world, rng):
    peer = rng.choice(world.peers)
    await peer.end()
    peer.reboot()
    peer.wipe(["key", "profile", "chunks"])
    peer.start()


@fault
async def back_up(world, rng):
    """While all play. A new world made from the file has every avatar once, and no item twice."""
    peer, file, folder = rng.choice(world.peers), world.root / "world.backup", world.root / f"refounded-{next(action_ids)}"
    await peer.command("backup", str(file), exits=[0])
    reply = await within(2, peer.player.ask("status"))
    ledgers = await refound(world, file, folder, sorted(h["cell"] for h in reply["status"]["hosted"]) if reply else [])
    avatars = Counter(avatar for ledger in ledgers for avatar in ledger["avatars"])
    peer.tried("a world made from a backup has each avatar once", [1] * len(world.peers), [avatars[p.player.key] for p in world.peers])
    items = Counter(item["id"] for ledger in ledgers for item, _ in ledger["items"])
    peer.tried("a world made from a backup has no item twice", [], [item for item in items if items[item] > 1])


async def refound(world, file, folder, cells):
    """The ledgers of these cells in a new world. It has another history, so nothing of it goes into the record."""
    places = [f"--dir={folder}", f"--marks={folder}.marks", f"--state={folder}.marks", "--dht=off", "--lan=off", "--map-port=never"]
    process = spawn([world.binary, "new", "--local", "--from", str(file), *places], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    world.ending.append(process)

    async def ledgers():
        while True:
            with contextlib.suppress(OSError):
                socket = await ws.connect((folder / "api.url").read_text().strip())
                break
            await sleep(0.1)
        found, tags = {}, itertools.count(1)
        for cell in cells:
            while cell not in found:
                socket.send(json.dumps({"type": "audit", "tag": (tag := next(tags)), "cell": cell}))
                while (reply := json.loads(await socket.receive())).get("tag") != tag:
                    pass
                if reply["type"] == "audit":
                    found[cell] = reply["audit"]["ledger"]
        socket.close()
        return list(found.values())

    try:
        return await within(RECOVERY_S, ledgers()) or []
    finally:
        process.kill()

"""Faults in which a peer's owner has a hand: a word after a reboot, limits, a move to another machine, a home router.

They follow the rules of faults.py. No word that is given here is false.
"""

import asyncio
import signal
import time
from asyncio import sleep

from faults import MAJORITY, MINORITY, OUTAGE_S, busy_cell, busy_group, fault, kill, others, outage, start, voters_of
from player import action_ids
from world import RECOVERY_S, within

WAIT_S = 6  # Several elections long.
LEAST_DISK, LEAST_UPLOAD = 16 * 10**6, 400_000  # The least that the peer accepts, in bytes and in bits a second.
FLOOD_S = 40
LAST = ["disk_limit"]  # It leaves a cell so big that every later repair would be slow.


async def resumes(world, cell, why):
    """Waits for a new action to be saved in that cell, while whoever is down stays down."""
    since, deadline = next(action_ids), time.monotonic() + RECOVERY_S
    world.recorder.note("resuming", cell=cell, why=why)
    for peer in world.peers:
        peer.player.lure = [cell]
    while time.monotonic() < deadline and not any(p.player.saved_in.get(cell, 0) > since for p in world.peers):
        await sleep(0.2)
    world.recorder.note("resuming_over")
    for peer in world.peers:
        peer.player.lure = []


async def answer(peer, kind):
    """The reply of a peer that may still be starting."""
    for _ in range(150):
        if reply := await within(15, peer.player.ask(kind)):
            return reply
        await sleep(0.1)
    return {}


async def is_listed_unconfirmed(peer, cell):
    hosted = (await answer(peer, "status")).get("status", {}).get("hosted", [])
    peer.tried("a rebooted member's role in a bare majority", ["unconfirmed"], [h["role"] for h in hosted if h["cell"] == cell])
    peer.tried("`status` speaks of unconfirmed cells", True, "unconfirmed" in (await peer.command("status")).lower())


@fault
async def bare_majority(world, rng):
    """Five crash and one of them comes back. Its mark proves its disk, so the cell needs nobody else."""
    cell = busy_cell(world, rng)
    victims = voters_of(world, cell, rng)[:MAJORITY]
    await kill(victims)
    await sleep(rng.uniform(1, 3))
    back = rng.choice(victims)
    back.start()
    await resumes(world, cell, "a crashed member made a bare majority")
    start(p for p in victims if p is not back)


@fault
async def one_more_voter(world, rng):
    """Five crash and one of them reboots. The cell waits until a second is back."""
    cell = busy_cell(world, rng)
    rebooted, second, *rest = victims = rng.sample(voters_of(world, cell, rng)[:MAJORITY], MAJORITY)
    await kill(victims)
    rebooted.reboot()
    with outage(world, others(world, victims) + [rebooted], voteless=rebooted):
        rebooted.start()
        await sleep(OUTAGE_S)
        await is_listed_unconfirmed(rebooted, cell)
    second.start()
    await resumes(world, cell, "one more voter came")
    start(rest)


@fault
async def vouch(world, rng):
    """Six crash. A word does not make four a majority, nor outlast a restart; given again, it lets five go on."""
    cell = busy_cell(world, rng)
    rebooted, crashed, *rest = victims = rng.sample(voters_of(world, cell, rng)[: MAJORITY + 1], MAJORITY + 1)
    survivors = others(world, victims)
    await kill(victims)
    rebooted.reboot()
    with outage(world, survivors + [rebooted]):
        rebooted.start()
        await sleep(2)
        rebooted.tried("`vouch` names an unconfirmed cell", True, cell in (await answer(rebooted, "vouch")).get("cells", ()))
        await sleep(WAIT_S)
    await rebooted.end()
    # Other cells may have gone on meanwhile, and changed their voters.
    unchanged = [c for c, voters in world.groups.items() if len(set(voters) & set(survivors)) < MINORITY]
    with outage(world, survivors + [rebooted, crashed], voteless=rebooted, cells=unchanged):
        start([rebooted, crashed])
        await sleep(2)
        await sleep(WAIT_S)
        await is_listed_unconfirmed(rebooted, cell)
    await rebooted.command("vouch", exits=[0])
    await resumes(world, cell, "the owner vouched")
    start(rest)


@fault
async def last_one_out(world, rng):
    """Everybody says goodbye, one after another, and they come back in the opposite order."""
    order = rng.sample(world.peers, len(world.peers))
    for peer in order:
        await peer.end(rng.choice((signal.SIGTERM, signal.SIGINT)))
    for peer in reversed(order):
        if rng.random() < 0.5:
            peer.reboot()
        peer.start()
        await sleep(rng.uniform(0, 0.5))


@fault
async def move_key(world, rng):
    """A coordinator's player carries on from a new folder, with nothing but the key."""
    old, new = busy_group(world, rng)[0], world.new_peer()
    key = await old.command("key", "export", exits=[0])
    await old.end(rng.choice((signal.SIGKILL, signal.SIGTERM)))
    old.player.stop()
    world.peers.remove(old)
    await new.command("key", "import", given=key, exits=[0])
    new.start("join", await world.invite(rng))
    world.peers.append(new)
    await world.settle()
    new.tried("the player of an imported key", old.player.key, new.player.key)


@fault
async def routers(world, rng):
    """Three join from behind routers that let in only replies, and play on while a minority crashes."""
    hidden = [world.new_peer() for _ in range(3)]
    world.network(hidden=hidden)
    for peer in hidden:
        peer.advertises = False
        peer.start("join", await world.invite(rng))
        world.peers.append(peer)
        await world.settle()
    victims = busy_group(world, rng)[:MINORITY]
    await kill(victims)
    await sleep(rng.uniform(1, 3))
    start(victims)
    await world.settle()
    for peer in hidden:
        reach = (await answer(peer, "status")).get("status", {}).get("reach")
        peer.tried(f"`reach` behind a router ({reach}) is not open", True, reach in ("cone", "symmetric", "unknown"))
    for peer in hidden:
        await peer.end(signal.SIGTERM)
        peer.player.stop()
        world.peers.remove(peer)
    world.network()


@fault
async def upload_limit(world, rng):
    """A coordinator comes back on the thinnest line allowed, and its player writes all that it can."""
    cell = busy_cell(world, rng)
    peer = world.groups[cell][0]
    await peer.end()
    await sleep(0.5)  # What it had sent has then passed the proxy.
    before = world.uploaded(peer)
    peer.note("upload_limit", bits_per_s=LEAST_UPLOAD)
    peer.start(options=[f"--max-upload={LEAST_UPLOAD // 1000}kbit"])
    peer.player.floods = cell
    for _ in range(15):
        await sleep(1)
        peer.note("uploaded", bytes=world.uploaded(peer) - before)
    world.recorder.note("upload_limit_over")
    peer.player.floods = None
    await peer.end()
    peer.start()


@fault
async def disk_limit(world, rng):
    """All but four get the least disk allowed, half by `config.toml`, and everybody fills one cell's logbook.

    Seats can be handed on at first, and then nobody is left to take them. One more peer joins first, and is limited
    too. Its player only talks in that cell, so its lines never wait behind a long writing of its own.
    """
    cell = busy_cell(world, rng)
    unlimited, flooders = rng.sample(world.peers, MINORITY), list(world.peers)
    await world.add()
    bystander = world.peers[-1]
    bystander.player.chats, bystander.player.restless = cell, False
    await world.settle()
    limited = others(world, unlimited)
    await kill(limited)
    for number, peer in enumerate(limited):
        peer.note("disk_limit", bytes=LEAST_DISK)
        size = f"{LEAST_DISK // 10**6}MB"
        if number % 2:
            (peer.folder / "config.toml").write_text(f'max-disk = "{size}"\n')
        peer.start(options=[] if number % 2 else [f"--max-disk={size}"])
    bystander.note("bystander", cell=cell)
    for peer in flooders:
        peer.player.floods = cell
    deadline = time.monotonic() + FLOOD_S
    while time.monotonic() < deadline:
        sizes = await asyncio.to_thread(lambda: {peer.name: peer.folder_size() for peer in world.peers})
        world.recorder.note("folders", sizes=sizes)
        await asyncio.gather(world.statuses(), sleep(1))
    world.recorder.note("disk_limit_over")
    for peer in world.peers:
        peer.player.floods = peer.player.chats = None
    await kill(limited)
    for peer in limited:
        (peer.folder / "config.toml").unlink(missing_ok=True)
    start(limited)

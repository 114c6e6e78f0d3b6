"""Scenes that make a new world from a backup or from folders."""

import asyncio
import base64
import re
import shutil
from asyncio import sleep
from pathlib import Path

from faults import others
from line import Line
from mirror import ids
from player import action_ids, encode, marker
from world import spawn

from .scene import scene


async def refound(world, sources, *options):
    """What a new world holds that is made from these files or folders. It has another history, so it is one note."""
    folder = world.root / f"refounded-{next(action_ids)}"
    places = [f"--dir={folder}", f"--marks={folder}.marks", f"--state={folder}.state", f"--listen={world.net}.251:0"]
    with open(f"{folder}.txt", "w") as said:
        command = [world.binary, "new", "--local", "--dht=off", "--lan=off", "--map-port=never", *places, "--from", *map(str, sources)]
        process = spawn([*command, *options], stdout=said, stderr=said)
    world.ending.append(process)
    line, found = Line(folder), {"avatars": [], "items": [], "written": [], "unread": [], "new_items": []}
    for cell in range(world.cells):
        audit = process.poll() is None and (await line.insist("audit", 30, cell=cell)).get("audit")
        if not audit:
            found["unread"].append(cell)
            continue
        found["avatars"] += audit["ledger"]["avatars"]
        found["items"] += [item["id"] for item, _ in audit["ledger"]["items"]]
        pages = [(await line.insist("read", 20, cell=cell, hash=page["hash"])).get("data", "") for page in audit["ledger"]["pages"]]
        book = b"".join(map(base64.b64decode, pages + [audit["ledger"]["open_page"]]))
        found["written"] += map(int, re.findall(rb"<<audit (\d+)>>", book))
    if not found["unread"]:
        for cell in range(5):
            await line.ask("act", action={"sail": {"cell": cell}})
            await line.ask("act", action={"gather": {"node": None}})
        found["new_items"] = sorted(ids((await line.insist("look", 20)).get("scene", {}).get("satchel", {}).get("items", ())))
    line.task.cancel(), process.kill(), process.wait()
    shutil.rmtree(folder, ignore_errors=True)
    return {**found, "said": Path(f"{folder}.txt").read_text()[:1500]}


@scene
async def backup(world, rng):
    """While all play and cross, and peers crash."""
    peer, file = rng.choice(world.peers), world.root / "world.backup"
    victims = rng.sample(others(world, [peer]), rng.randint(0, len(world.peers) // 2))
    world.recorder.note("backup")
    job = asyncio.create_task(peer.cli("backup", str(file)))
    for victim in victims:
        await sleep(rng.uniform(0, 0.2))
        victim.stop()
    code, text = await job
    world.recorder.note("backup_over", code=code, text=text[:600])
    world.say(f"    `backup` exits with {code}")
    await world.heal(rng)
    if file.exists():
        consent = [] if code == 0 else ["--partial"]
        world.recorder.note("refounded", is_whole=code == 0, **await refound(world, [file], *consent))
        file.unlink()


@scene
async def backups_in_motion(world, rng):
    """Everybody writes and sails by turns, as fast as they can, while backups are made."""
    file = world.root / "moving.backup"

    async def shuttle(player):
        while True:
            if player.socket and player.at and not player.under_way:
                player._send_act(number := next(action_ids), {"write": {"data": encode(marker(number))}})
                player._send_act(next(action_ids), {"sail": {"cell": rng.randrange(world.cells)}})
            await sleep(0.02)

    for _ in range(3):
        tasks = [asyncio.create_task(shuttle(peer.player)) for peer in world.peers]
        await sleep(1)
        world.recorder.note("backup")
        code, text = await rng.choice(world.peers).cli("backup", str(file))
        world.recorder.note("backup_over", code=code, text=text[:600])
        world.say(f"    `backup` exits with {code}")
        for task in tasks:
            task.cancel()
        world.recorder.note("refounded", is_whole=code == 0, **await refound(world, [file], *["--partial"] * bool(code)))
        file.unlink()


@scene
async def stopped_folders(world, rng):
    """A new world is made from the folders of peers that crashed at different times."""
    victims = rng.sample(world.peers, rng.randint(1, min(3, len(world.peers) - 1)))
    world.recorder.note("backup")
    for peer in victims:
        await sleep(rng.choice((0, 1, 8)))
        peer.stop()
        await peer.gone()
    world.recorder.note("backup_over", code=None, text="")
    world.recorder.note("refounded", is_whole=False, **await refound(world, [p.folder for p in victims]))

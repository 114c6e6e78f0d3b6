"""Trials of docs/GAME.md, through crashes of everybody."""

import asyncio
import time
from asyncio import sleep

from .stage import CELLS, trial, until

KILN_S = 30
FITTINGS = ("skyflax", "glowcap", "copper", "rime", "ember", "reed")  # What a workbench wants. Each biome has one.


async def gather(friend, kind, count):
    nodes = [number for number, node in enumerate((await friend.scene())["view"]["nodes"]) if node["kind"] == kind]
    for number in range(count):
        await friend.do("gather", node=nodes[number % len(nodes)])


async def build(friend, design, plank=0, brick=0, driftwood=0, floatstone=0):
    await gather(friend, "driftwood", 2 * plank + driftwood)
    await gather(friend, "floatstone", 2 * brick + floatstone)
    for kind in ["plank"] * plank + ["brick"] * brick:
        await friend.do("craft", kind=kind)

        async def is_ready():
            return not (await friend.scene())["satchel"]["crafts"]

        await until(30, is_ready)
    await friend.do("build", design=design, at=None, inscription="")
    return next(b["id"] for b in (await friend.scene())["view"]["buildings"] if b["design"] == design)


async def homestead(stage):
    friends = await stage.world(3)
    cell = max(set(range(CELLS)) - {(await friend.scene())["cell"] for friend in friends})
    await friends[0].sail(cell)
    await friends[0].do("claim", title="Haven")
    return cell, friends


async def crash(friends, seconds=0):
    await asyncio.gather(*(friend.end() for friend in friends))
    await sleep(seconds)
    for friend in friends:
        friend.start()
    await friends[0].plays()


@trial
async def keepers_and_guests(stage):
    cell, friends = await homestead(stage)
    ada, bo, _ = friends
    chest, bench = await build(ada, "chest", plank=1, driftwood=1), await build(ada, "workbench", plank=4, brick=2)
    await gather(ada, "driftwood", 1)
    await ada.do("put", chest=chest, item=(kept := (await ada.items("driftwood"))[0]))
    await bo.sail(cell)
    view = (await bo.scene())["view"]
    kind = next(node["kind"] for node in view["nodes"] if node["kind"] in FITTINGS)
    await gather(bo, kind, 3)
    for name, fields in {
        "take": {"chest": chest, "item": kept}, "put": {"chest": chest, "item": (await bo.items())[0]}, "remove": {"building": bench},
        "move": {"building": chest, "to": {"x": 128, "y": 100}}, "pave": {"surface": "cobbles", "tiles": [2080]}, "paint": {"data": "AAEC"},
        "build": {"design": "cairn", "at": None, "inscription": ""}, "sculpt": {"brush": "raise", "size": 6, "spots": [{"x": 136, "y": 136}]},
        "claim": {"title": "Mine"}, "share": {"player": bo.key}, "abandon": {},
    }.items():  # fmt: skip
        stage.expect("R7", f"a guest cannot {name}", (outcome := await bo.act({name: fields}))[0] == "against_rules", outcome)
    await ada.do("share", player=bo.key)
    for name, fields in {"claim": {"title": "Mine"}, "unshare": {"player": ada.key}, "abandon": {}}.items():
        stage.expect("R7", f"a keeper cannot {name}", (outcome := await bo.act({name: fields}))[0] == "against_rules", outcome)
    await bo.do("give", building=bench, kind=kind)
    await bo.do("rename", name="Beau")
    await bo.do("pave", surface="cobbles", tiles=[2080])
    for spot in ({"x": x, "y": y} for x in range(100, 160, 10) for y in range(100, 160, 10)):
        if (await bo.act({"move": {"building": chest, "to": spot}}))[0] == "saved":
            break
    await crash(friends)
    await bo.plays()
    view = (await bo.scene())["view"]
    moved = next(b for b in view["buildings"] if b["id"] == chest)
    stage.expect("P5", "`move` moves a building with what is in it", moved["at"] == spot and len(moved["items"]) == 1, moved)
    stage.expect("P5", "`give` uses things up, and the building grows", not await bo.items(kind) and "3" in str(view["works"]), view["works"])
    stage.expect("P5", "`rename` renames", "Beau" in [avatar["name"] for avatar in view["avatars"] if avatar], view["avatars"])
    stage.expect("P5", "`pave` lays a tile", view["homestead"]["tiles"], view["homestead"])
    stage.expect("P5", "`use` of what has no use changes nothing", (await bo.act({"use": {"item": kept}}))[0] == "against_rules")


@trial
async def kilns_keep_their_rate(stage):
    """One brick for each stone, every 30 s, also while no peer runs, and no faster for crashes."""
    _, friends = await homestead(stage)
    ada = friends[0]
    kiln = await build(ada, "kiln", brick=4, driftwood=2)
    await gather(ada, "floatstone", 6)
    began, bricks = time.monotonic(), 0
    for stone in await ada.items("floatstone"):
        await ada.do("put", chest=kiln, item=stone)
    filled = time.monotonic()
    for away in (0, 0, 0, KILN_S + 3, 0, KILN_S):
        await crash(friends, away)
        fewest = int((time.monotonic() - filled - 2) // KILN_S)
        while (await ada.act({"harvest": {"building": kiln}}))[0] == "saved":
            bricks += 1
        most = int((time.monotonic() - began + 2) // KILN_S)
        stage.expect("R8", f"a kiln has made {fewest} to {most} bricks", fewest <= bricks <= most, (bricks, time.monotonic() - began))
    left = next(b["items"] for b in (await ada.scene())["view"]["buildings"] if b["id"] == kiln)
    stage.expect("R8", "each took one stone", len(left) + bricks == 6 and len(await ada.items("brick")) == bricks, left)

"""Scenes and checks of docs/RUNNING-A-WORLD.md: patches of the catalog, a rolling release, and an earlier release's folders."""

import base64
import json
import re
import time
from asyncio import sleep
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import pairwise
from random import Random
from signal import SIGKILL, SIGTERM
from typing import Any

from faults import apart, others
from history import History

from .peer import Peer
from .scene import scene
from .shortcuts import come_back, cut_power, press
from .world import WORKS_S, World

Json = dict[str, Any]
# Each patch numbers itself in a description, which leaves the recipes as the other checks know them.
DESCRIPTION = re.compile(r"Where most things start\.|Audit patch (\d+)\.")
DOWNLOAD = "https://example.org/next"


def patch_number(catalog: object) -> int:
    found = DESCRIPTION.search(json.dumps(catalog))
    return int(found[1] or 0) if found else 0


async def all_see(world: World, what: str, holds: Callable[[Json], bool]) -> None:
    deadline, behind = time.monotonic() + WORKS_S, list(world.peers)
    while behind and time.monotonic() < deadline:
        await sleep(0.5)
        scenes = [(await peer.line.ask("look", 3)).get("scene") for peer in behind]
        behind = [peer for peer, shown in zip(behind, scenes, strict=True) if not (shown and holds(shown["view"]))]
    world.peers[0].tried(f"those who do not see {what}", [], [peer.name for peer in behind])


async def order_patch(world: World) -> tuple[int, Json]:
    """One that was refused is not noted, so `orders_only_advance` objects if any cell ever has it."""
    founder, number = world.peers[0], round(world.recorder.now() * 10)
    tables = base64.b64decode((await founder.line.insist("read", asking="tables"))["data"]).decode()
    amendment = {"tables": DESCRIPTION.sub(f"Audit patch {number}.", tables)}
    reply = await founder.line.ask("order", 15, amendment=amendment, dry_run=False)
    if not reply.get("message", "").startswith("nothing was ordered"):
        world.recorder.note("patch", number=number)
    return number, reply


async def roots_voters(world: World) -> set[str]:
    """Their names, by the root's coordinator, or as they were at the last heal if it has none just now."""
    world.not_whole(await world.survey())
    return {peer.name for peer in world.groups.get(0, [])}


@scene
async def patches(world: World, rng: Random) -> None:
    """The founder patches, at times behind a partition, and the power fails while the order spreads."""
    founder = world.peers[0]
    for _ in range(3):
        side = rng.sample(world.peers, rng.randint(0, len(world.peers) // 2))
        voters = await roots_voters(world)
        in_reach = {peer.name for peer in (side if founder in side else others(world, side))}
        is_cut_off = bool(voters) and 2 * len(voters & in_reach) <= len(voters)
        world.network(apart(side, others(world, side)))
        number, reply = await order_patch(world)
        if is_cut_off and "cell 0" in reply.get("message", ""):
            await world.heal(rng)
            number, reply = await order_patch(world)
        founder.tried("a patch is ordered", True, bool(reply.get("changes")) or reply)
        await press(world.peers, rng.choice((0.001, 0.05, 0.3, 1)))
        await cut_power(rng.sample(world.peers, rng.randint(1, len(world.peers))))
        await sleep(rng.uniform(0, 3))
        await world.heal(rng)

        def has_it(view: Json, number: int = number) -> bool:
            return patch_number(view["catalog"]) == number

        await all_see(world, f"patch {number}", has_it)


async def update(peer: Peer, binary: str, rng: Random) -> None:
    """At times the power fails in the new program's first start."""
    peer.stop(rng.choice((SIGKILL, SIGTERM)))
    peer.binary = binary
    await peer.back(reboot=rng.random() < 0.3)
    if rng.random() < 0.4:
        await sleep(rng.choice((0.01, 0.03, 0.1, 0.5)))
        await cut_power([peer])
        await peer.back()


@scene
async def release(world: World, rng: Random) -> None:
    """Most update amid crashes, and the power fails during the switch. The rest are told, and update afterwards."""
    founder, binary = world.peers[0], world.next_binary
    if binary in (None, world.binary):
        return world.recorder.note("not_checked", what="a rolling release, which takes --next")
    late = rng.sample(world.peers[1:], len(world.peers) // 5)
    for peer in rng.sample(early := others(world, late), len(early)):
        crasher = rng.choice(world.peers)
        crasher.stop()
        await update(peer, binary, rng)
        await crasher.back(reboot=rng.random() < 0.3)
        await sleep(rng.uniform(0, 1.5))
    await world.heal(rng)
    rules = (await founder.line.insist("status"))["status"]["in_force"]["own_rules"]
    code, text = await founder.cli("patch", "--release", f"--download={DOWNLOAD}")
    friends = {peer.player.key for peer in world.everybody if peer.player.last_saved}
    if "--anyway" in text and 5 * len(early) < 4 * len(friends):  # Those who left in earlier scenes count too.
        code, text = await founder.cli("patch", "--release", f"--download={DOWNLOAD}", "--anyway")
    founder.tried("`patch --release` exits 0 once four in five have it", 0, code and text)
    await press(world.peers, rng.choice((0.001, 0.05, 0.2)))
    await cut_power(rng.sample(world.peers, rng.randint(len(world.peers) // 3, len(world.peers))))
    await sleep(rng.uniform(0, 2))
    await come_back(world)
    world.binary, world.peers[:] = binary, early
    await world.heal(rng)
    await all_see(world, f"rules {rules}", lambda view: view["rules"] == rules)
    for peer in late:
        status = (await peer.line.insist("status"))["status"]
        told = [any(w["cause"] == "too_old" for w in status["waiting"]), status["in_force"]["download"]]
        peer.tried("an old program is told so, and where to get the new", [True, DOWNLOAD], told)
        await update(peer, binary, rng)
        world.peers.append(peer)


@scene
async def earlier_folders(world: World, rng: Random) -> None:
    """An earlier release loses its power everywhere, with actions and crossings under way. This one takes over."""
    if world.binary != world.earlier_binary:
        return world.recorder.note("not_checked", what="an earlier release's folders, which takes --earlier")
    if world.has_thaws:
        _, voters = world.target(rng)
        await cut_power(voters[: len(voters) // 2 + 1])
        await sleep(22)  # Until the rest have promised.
    for peer in rng.sample(world.peers, len(world.peers) // 3):
        peer.stop()
        await press(world.peers, rng.uniform(0.1, 0.5))
    await press(world.peers, 0.03)
    await cut_power(world.peers)
    world.binary = world.this_binary
    world.recorder.note("earlier_release_over")
    for peer in rng.sample(world.peers, len(world.peers)):
        await update(peer, world.binary, rng)


def orders_only_advance(h: History) -> Iterator[tuple[str, *tuple[Json, ...]]]:
    """A cell has only patches that were ordered, and never goes back to an earlier patch or to earlier rules."""
    ordered, shown = {0} | {note["number"] for note in h.notes["patch"]}, defaultdict(list)
    for entry, state in h.states():
        if "rules" in (view := state["view"]):
            shown[state["cell"]].append((state["version"], view["rules"], patch_number(view["catalog"]), entry))
    for cell, states in shown.items():
        states.sort(key=lambda state: state[:3])
        for (_, rules, patch, source), (version, new_rules, new_patch, entry) in pairwise(states):
            h.examined["orders_only_advance"] += bool(patch)
            if new_rules < rules or new_patch < patch or new_patch not in ordered:
                yield f"{cell}@{version} has rules and patch {new_rules, new_patch} after {rules, patch}", source, entry

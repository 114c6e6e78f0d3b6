"""Visitors, who play through doors that are killed, paused and cut off.

They are the audit's players behind the page's own code for doors and keys (`pages.mts`). A door has a UDP port for each
visitor, which `proxy.py` cannot pass on. So this world has a network namespace of its own, and cuts with nftables.
"""

import asyncio
import json
import os
import subprocess
import sys
import time
from argparse import Namespace
from asyncio import sleep
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path
from random import Random
from signal import SIGKILL, SIGTERM
from typing import Any

import proxy
from faults import OUTAGE_S, apart, others, outage
from history import History
from player import action_ids
from record import Recorder
from world import Stuck, spawn

from .game import Player
from .peer import Peer
from .scene import scene
from .shortcuts import cut_power, voters_now
from .world import RESUME_S, WORKS_S, World

DOORS, DOOR_PORT = 3, 4103
WEB = Path(__file__).resolve().parents[2] / "web"
LONGEST_MESSAGE = 16 << 20
SCENES = ["doors_die", "doors_pause", "doors_are_cut_off", "doors_flap", "no_door_is_left", "visitors_lose_a_majority"]


def enter_namespace() -> None:
    """Runs this program again, in a network namespace that has nothing but loopback."""
    if "AUDIT_NAMESPACE" not in os.environ:
        command = ["unshare", "--net", "--map-root-user", *sys.orig_argv]
        os.execvpe(command[0], command, {**os.environ, "AUDIT_NAMESPACE": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


class PageLine:
    """One of a page's lines to a door, which a player uses as it would a WebSocket."""

    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, hello: bytes) -> None:
        self.reader, self.writer, self.unread = reader, writer, [hello]

    def send(self, text: str) -> None:
        if not self.writer.is_closing():
            self.writer.write(text.encode() + b"\n")

    async def receive(self) -> str | None:
        try:
            line = self.unread.pop() if self.unread else await self.reader.readline()
        except OSError:
            return None
        return line[:-1].decode() if line.endswith(b"\n") else None

    def close(self) -> None:
        self.writer.transport.abort()


class VisitingPlayer(Player):
    async def _connect(self) -> PageLine:
        reader, writer = await asyncio.open_unix_connection(self.peer.url(), limit=LONGEST_MESSAGE)
        if not (hello := await reader.readline()):
            writer.close()
            raise ConnectionError("no door has taken the visitor")
        return PageLine(reader, writer, hello)


class Visitor:
    """Stands where the other players have a peer."""

    process, advertises, runs = None, True, True

    def __init__(self, world: World, name: str) -> None:
        self.world, self.name = world, name
        self.door: str | None = None
        self.player = VisitingPlayer(self, world.recorder, world.seed, world.rate)

    def url(self) -> str:
        return str(self.world.root / f"{self.name}.page")


class Host(Peer):
    """It is called directly, and is a door if it is one of the first few after the founder."""

    def __init__(self, world: World, number: int) -> None:
        super().__init__(world, number)
        self.door = f"{self.host}:{DOOR_PORT}" if 2 <= number < 2 + DOORS else None

    def addresses(self) -> list[str]:
        door = [f"--door=http://{self.door}", f"--door-listen={self.door}"] if self.door else []
        return [f"--listen={self.host}:{proxy.LISTEN}", f"--http={self.host}:{proxy.HTTP}", *door]


class VisitedWorld(World):
    def __init__(self, options: Namespace, root: Path, recorder: Recorder) -> None:
        super().__init__(options, root, recorder)
        self.unreachable: list[Host] = []  # The doors whose TCP is cut, from the next `network` on.

    def new_peer(self) -> Host:
        self.everybody.append(host := Host(self, len(self.everybody) + 1))
        return host

    @property
    def doors(self) -> list[Host]:
        return [peer for peer in self.peers if peer.door]

    def _order(self, cuts: Sequence[tuple[str, str]] = (), noise: float = 0, **_: Any) -> None:
        """Packets are lost here, but not delayed."""
        rules = [f"ip saddr {source} ip daddr {target} meta l4proto udp drop" for source, target in cuts]
        if noise:
            rules.append(f"meta l4proto udp numgen random mod 1000 < {round(noise * 1000)} drop")
        for door in self.unreachable:
            host = str(door.door).partition(":")[0]
            rules += [f"ip daddr {host} tcp dport {DOOR_PORT} drop", f"ip saddr {host} tcp sport {DOOR_PORT} drop"]
        chain = "\n".join(["chain cuts {", "type filter hook input priority 0", *rules, "}"])
        text = f"table ip audit\ndelete table ip audit\ntable ip audit {{\n{chain}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    async def invite_visitors(self, count: int) -> None:
        names = [f"v{number + 1}" for number in range(count)]
        node = ["node", "--experimental-websocket", "--no-warnings", "--import=tsx"]
        link = [f"http://{self.doors[0].door}", await self.new_invite(label="visitors")]
        command = [*node, Path(__file__).with_name("pages.mts"), self.root, *link, *names]
        self.ending.append(pages := spawn(command, cwd=WEB, stdout=subprocess.PIPE))
        self.visitors += [Visitor(self, name) for name in names]
        self.everybody += self.visitors
        news = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(news), pages.stdout)
        self.visitors[0].player.tasks.append(asyncio.create_task(self._note_doors(news)))
        await self.settle()

    async def _note_doors(self, news: asyncio.StreamReader) -> None:
        by_name = {visitor.name: visitor for visitor in self.visitors}
        async for line in news:
            self.recorder.note("page", **(page := json.loads(line)))
            by_name[page["peer"]].door = page["door"]
        raise RuntimeError("the visitors' pages have ended")

    def busiest_door(self) -> Host:
        guests = Counter(visitor.door for visitor in self.visitors)
        return max((door for door in self.doors if door.runs), key=lambda door: guests[f"http://{door.door}"])

    async def idle_visitors(self, seconds: float) -> list[str]:
        """Those who save no new action in that time."""
        since, deadline = next(action_ids), time.monotonic() + seconds
        while (idle := [v.name for v in self.visitors if v.player.last_saved < since]) and time.monotonic() < deadline:
            await sleep(0.1)
        return idle

    async def visitors_move_on(self, door: Host, what: str) -> None:
        """The fault stays in force meanwhile."""
        guests = [visitor.name for visitor in self.visitors if visitor.door == f"http://{door.door}"]
        began, idle = self.recorder.now(), await self.idle_visitors(RESUME_S)
        self.recorder.note("door_lost", peer=door.name, what=what, guests=guests, since=began, idle=idle)
        self.say(f"    {door.name} {what} with {len(guests)} visitors: {self.recorder.now() - began:.1f} s {idle or ''}")

    def hurry(self) -> None:
        """So that each visitor has something under way when the fault lands."""
        for visitor in self.visitors:
            visitor.player.burst(3 * (len(visitor.player.under_way) < 8))

    async def heal(self, rng: Random) -> None:
        self.unreachable = []
        await super().heal(rng)

    async def settle(self) -> None:
        for visitor in self.visitors:
            visitor.player.lure = []
        await super().settle()
        if idle := await self.idle_visitors(WORKS_S):
            raise Stuck(f"the visitors {idle} have saved nothing")


async def door_in_use(world: VisitedWorld, rng: Random) -> Host:
    await sleep(rng.uniform(1, 3))
    world.hurry()
    await sleep(rng.choice((0, 0.003, 0.01, 0.03)))
    return world.busiest_door()


@scene
async def doors_die(world: VisitedWorld, rng: Random) -> None:
    for number in rng.sample((SIGKILL, SIGKILL, SIGKILL, SIGTERM), 4):
        door = await door_in_use(world, rng)
        door.stop(number)
        await world.visitors_move_on(door, f"got {number.name}")
        await door.back(reboot=rng.random() < 0.5)
        await world.settle()


@scene
async def doors_pause(world: VisitedWorld, rng: Random) -> None:
    """A door wakes with its visitors' old logins, and with actions that they have since sent elsewhere."""
    for _ in range(3):
        door = await door_in_use(world, rng)
        door.pause()
        world.hurry()
        await world.visitors_move_on(door, "was paused")
        await sleep(rng.choice((0, 1, 8)))
        door.pause(False)
        await world.settle()


@scene
async def doors_are_cut_off(world: VisitedWorld, rng: Random) -> None:
    """From the other peers, from the visitors, and from both."""
    for lost in rng.sample((["UDP"], ["TCP"], ["UDP", "TCP"]), 3):
        door = await door_in_use(world, rng)
        world.unreachable = [door] if "TCP" in lost else []
        world.network(apart([door], others(world, [door])) if "UDP" in lost else ())
        world.hurry()
        await world.visitors_move_on(door, f"lost its {' and '.join(lost)}")
        await sleep(rng.choice((0, 1, 8)))
        await world.heal(rng)


@scene
async def doors_flap(world: VisitedWorld, rng: Random) -> None:
    """Each door that the visitors move to fails too, while they are still logging in, and the last one comes back."""
    last = None
    for _ in range(15):
        world.hurry()
        door, luck = world.busiest_door(), rng.random()
        world.unreachable = [door] if 0.6 <= luck < 0.8 else []
        world.network(apart([door], others(world, [door])) if luck >= 0.8 else ())
        if luck < 0.3:
            door.stop()
        elif luck < 0.6:
            door.pause()
        if last and last is not door:
            await last.back()
        last = door
        await sleep(rng.choice((0.1, 0.3, 1, 2.1, 2.3, 3.5)))


@scene
async def no_door_is_left(world: VisitedWorld, rng: Random) -> None:
    world.hurry()
    await sleep(0.01)
    await cut_power(list(world.doors))
    await sleep(rng.uniform(3, 10))


@scene
async def visitors_lose_a_majority(world: VisitedWorld, rng: Random) -> None:
    """Most voters of a visitor's cell die, and one door stays up."""
    cell = Counter(visitor.player.at[0] for visitor in world.visitors).most_common(1)[0][0]
    voters, door = await voters_now(world, cell, rng), world.busiest_door()
    for peer in [voter for voter in voters if voter is not door][: len(voters) // 2 + 1]:
        peer.stop()
    with outage(world, world.running + world.visitors, cells=[cell]):
        await sleep(OUTAGE_S + 3)


def visitors_go_on(h: History) -> Iterator[tuple[Any, ...]]:
    """While one door is lost each visitor plays at another. None is ever told to give up, or that it plays elsewhere."""
    for note in h.notes["door_lost"]:
        h.examined["visitors_go_on"] += len(note["guests"])
        if note["idle"]:
            yield f"{note['idle']} saved nothing for {RESUME_S} s after {note['peer']} {note['what']}", note
    for note in h.notes["page"]:
        if note["trouble"] and note["trouble"]["isFinal"]:
            yield f"{note['peer']}'s page gave up: {note['trouble']['message']}", note
    visitors = {note["peer"] for note in h.notes["page"]}
    for entry in h.entries:
        if entry["k"] == "got" and entry["peer"] in visitors and entry["m"].get("why") == "playing_elsewhere":
            yield f"{entry['peer']} was told that it plays elsewhere", entry

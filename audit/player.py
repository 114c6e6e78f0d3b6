"""A client of one peer, which plays, retries, looks and reconnects as docs/PROTOCOL.md says that it may."""

import asyncio
import base64
import itertools
import json
import random
import re

import ws
from mirror import Mirror, split

# Action ids come from one counter for the whole world, so an event's `action` names the action and its player.
action_ids, tags, connections = itertools.count(1), itertools.count(1), itertools.count(1)

UNDER_WAY = 4
MOST_BUILDINGS = 6  # Far from any cap, so that no chest crumbles with things in it.
HOT_CELLS = 3
LONGEST = 16_000  # The largest writing, by docs/SECURITY.md.
OVERDUE = 10  # An avatar remembers 40 outcomes, so one in doubt is retried once so many actions have followed it.
MURAL_TRIES = 60  # A second apart, so as to outlast any fault.
MIX = {
    "gather": 22, "craft": 9, "build": 4, "drop": 4, "pick_up": 6, "put": 5, "take": 5, "offer": 5, "accept": 8,
    "cancel": 1, "say": 4, "walk": 2, "write": 7, "paint": 1, "cross": 4, "sail": 6,
}  # fmt: skip


def marker(action_id):
    """What makes a write findable in the logbook."""
    return b"<<audit %d>>" % action_id


class Player:
    mix, mirror_class = MIX, Mirror

    def __init__(self, peer, recorder, seed, rate):
        self.peer, self.recorder, self.rate = peer, recorder, rate
        self.rng = random.Random(f"{seed} {peer.name}")
        self.socket = self.connection = self.key = self.world = None
        self.mirror = self.at = self.nodes = None
        self.seen, self.kinds = {}, {}
        self.actions, self.under_way, self.in_doubt, self.decided, self.questions = {}, set(), set(), [], {}
        self.last_saved, self.saved_in = 0, {}
        self.floods = None  # The cell whose logbook it is to fill.
        self.chats = None  # The cell in which it is to do nothing but talk.
        self.fetching = set()  # The murals that came empty, and are being read.
        self.playing = self.restless = self.roams = True
        self.lure = []  # Cells that the driver has just frozen, and wants players to try for.
        self.tasks = [asyncio.create_task(self._stay_connected()), asyncio.create_task(self._play())]

    def stop(self):
        for task in self.tasks:
            task.cancel()

    def send(self, message):
        text = json.dumps(message)
        self.recorder.message("sent", self.connection, text)
        self.socket.send(text)

    def ask(self, kind, **fields):
        """A future of the reply, or of None if the connection ends first."""
        future = asyncio.get_running_loop().create_future()
        if self.socket:
            tag = next(tags)
            self.questions[tag] = future
            self.send({"type": kind, "tag": tag, **fields})
        else:
            future.set_result(None)
        return future

    def retry(self, action_id):
        if self.socket and action_id not in self.under_way:
            self.under_way.add(action_id)
            self.send({"type": "act", "id": action_id, "action": self.actions[action_id], "retry": True})

    def burst(self, count):
        for _ in range(count if self.socket and self.mirror else 0):
            self._act()
            self.ask("look")

    async def _connect(self):
        return await ws.connect(self.peer.url())

    async def _stay_connected(self):
        while True:
            try:
                socket = await self._connect()
            except OSError:
                await asyncio.sleep(0.1)
                continue
            self.socket, self.connection = socket, next(connections)
            self.recorder.note("open", c=self.connection, peer=self.peer.name, url=self.peer.url())
            try:
                request = {"type": "subscribe", "seen": [{"cell": c, "version": v} for c, v in self.seen.items()]}
                if self.at and self.rng.random() < 0.7:
                    request["resume"] = {"cell": self.at[0], "version": self.at[1]}
                self.send(request)
                while (text := await socket.receive()) is not None:
                    self.recorder.message("got", self.connection, text)
                    self.kinds.update(re.findall(r'"id":"([\d.]+)","kind":"(\w+)"', text))
                    self._hear(json.loads(text))
            finally:
                socket.close()
                self.recorder.note("close", c=self.connection)
                self.socket = None
                self.in_doubt |= self.under_way
                self.under_way = set()
                for future in self.questions.values():
                    if not future.done():
                        future.set_result(None)
                self.questions = {}

    def _saw(self, cell, version):
        self.seen[cell] = max(version, self.seen.get(cell, 0))

    def _hear(self, m):
        if scene := m.get("scene"):
            self._saw(scene["cell"], scene["version"])
            if (chunk := scene["view"]["mural"]) and not scene["mural"] and chunk["hash"] not in self.fetching:
                self.fetching.add(chunk["hash"])
                self.tasks.append(asyncio.create_task(self._fetch_mural(scene["cell"], chunk["hash"])))
        if m["type"] == "hello":
            self.key, self.world = m["player"], m["world"]
        elif m["type"] == "view":
            self.mirror, self.nodes = self.mirror_class(scene["view"], self.key, scene["satchel"]), scene["view"]["nodes"]
            self.at = (scene["cell"], scene["version"])
        elif m["type"] == "events" and self.mirror:
            for event in m["events"]:
                self.mirror.apply(event["event"])
                self.at = (m["cell"], event["version"])
                self._saw(*self.at)
        elif m["type"] == "outcome":
            self._outcome(m["id"], split(m["outcome"])[0])
            if (cell := split(m["outcome"])[1].get("cell")) is not None:
                self.saved_in[cell] = max(m["id"], self.saved_in.get(cell, 0))
        elif (future := self.questions.pop(m.get("tag"), None)) and not future.done():
            future.set_result(m)

    async def _fetch_mural(self, cell, name):
        for _ in range(MURAL_TRIES):
            if "data" in (await self.ask("read", cell=cell, hash=name) or {}):
                break
            await asyncio.sleep(1)
        self.fetching.discard(name)

    def _outcome(self, action_id, outcome):
        self.under_way.discard(action_id)
        if outcome != "unknown":
            self.in_doubt.discard(action_id)
        if outcome in ("saved", "against_rules"):
            if action_id not in self.decided:
                self.decided.append(action_id)
            if outcome == "saved":
                self.last_saved = max(self.last_saved, action_id)
            for overdue in sorted(self.in_doubt.intersection(list(self.actions)[:-OVERDUE])):
                self.retry(overdue)
        elif outcome == "unknown" and action_id not in self.decided:
            self.in_doubt.add(action_id)
        # One that has fallen far behind stays unknown for good.
        self.in_doubt -= set(list(self.actions)[:-60])

    async def _play(self):
        rng = self.rng
        while True:
            await asyncio.sleep(rng.expovariate(self.rate))
            if not (self.socket and self.mirror and self.playing):
                continue
            luck = rng.random()
            if luck < 0.07:
                self.ask("look")
            elif luck < 0.08:
                self.ask("audit", cell=rng.choice(sorted(self.seen)))
            elif luck < 0.10 and (chunks := self.mirror.pages + [self.mirror.mural] * bool(self.mirror.mural)):
                self.ask("read", cell=self.at[0], hash=rng.choice(chunks)["hash"])
            elif 0.10 <= luck < 0.11 and self.restless:
                self.socket.close()
            elif 0.11 <= luck < 0.115 and self.restless:
                self.send({"type": "subscribe"})
            elif len(self.under_way) >= UNDER_WAY:
                pass
            elif luck < 0.17 and self.decided:
                self.retry(rng.choice(self.decided[-rng.choice((3, 30, 300)) :]))
            elif luck < 0.45 and self.in_doubt - self.under_way:
                self.retry(rng.choice(sorted(self.in_doubt - self.under_way)))
            else:
                for _ in range(rng.choice((1, 1, 1, 1, 3))):
                    self._act()

    def _act(self):
        action_id, fields = next(action_ids), None
        if self.floods is not None and self.rng.random() < 0.8:
            data = encode((marker(action_id) + self.rng.randbytes(LONGEST))[:LONGEST])
            name, fields = ("write", {"data": data}) if self.at[0] == self.floods else ("sail", {"cell": self.floods})
        elif self.chats is not None:
            name, fields = ("say", {"text": f"audit {action_id}"}) if self.at[0] == self.chats else ("sail", {"cell": self.chats})
        while fields is None:
            (name,) = self.rng.choices(list(self.mix), self.mix.values())
            fields = self._choose(name, action_id)
        self._send_act(action_id, {name: fields})

    def _send_act(self, action_id, action):
        self.actions[action_id] = action
        self.under_way.add(action_id)
        self.send({"type": "act", "id": action_id, "action": action})

    def _choose(self, name, action_id):
        """The fields of an action of that name that looks legal, or None."""
        rng, mirror = self.rng, self.mirror
        carried = sorted(mirror.carried)
        have = [self.kinds.get(item) for item in carried]
        chests = {n: sorted(items) for n, (design, items) in mirror.buildings.items() if design == "chest"}
        offers = [(s, o) for s, o in mirror.offers.items() if mirror.player_at(s) != self.key]
        mine = [o for s, o in mirror.offers.items() if mirror.player_at(s) == self.key]
        if name == "gather" and len(carried) < 30:
            wood = [i for i, node in enumerate(self.nodes) if node["kind"] == "driftwood"]
            return {"node": rng.choice(wood) if wood and rng.random() < 0.7 else None}
        if name == "craft" and have.count("driftwood") >= 2:
            return {"kind": "plank" if rng.random() < 0.8 else rng.choice(("brick", "rope"))}
        if name == "build" and have.count("plank") >= 2 and len(mirror.buildings) < MOST_BUILDINGS:
            return {"design": "chest", "at": None, "inscription": encode(marker(action_id))}
        if name == "drop" and carried:
            return {"item": rng.choice(carried)}
        if name == "pick_up" and mirror.ground:
            return {"item": min(mirror.ground)}  # Everybody goes for the same one.
        if name == "put" and chests and carried:
            return {"chest": rng.choice(sorted(chests)), "item": rng.choice(carried)}
        if name == "take" and any(chests.values()):
            chest = rng.choice([n for n, items in chests.items() if items])
            return {"chest": chest, "item": chests[chest][0]}
        if name == "offer" and carried and len(mirror.slots) > 1:
            return {"to": None, "give": [rng.choice(carried)], "want": [rng.choice(self.nodes)["kind"]]}
        if name == "accept" and (fair := [(s, o) for s, o in offers if all(kind in have for kind in o["want"])]):
            slot, offer = rng.choice(fair)
            mirror.offers.pop(slot)
            return {"from": slot, "offer": offer["id"]}
        if name == "cancel" and mine:
            return {"offer": mine[0]["id"]}
        if name == "say":
            return {"text": f"audit {action_id}"}
        if name == "walk":
            return {"to": {"x": rng.randrange(80, 176), "y": rng.randrange(80, 176)}}
        if name in ("write", "paint"):
            return {"data": encode(marker(action_id) + rng.randbytes(rng.choice((0, 100, 3000))))}
        if name == "cross" and self.roams:
            return {"direction": rng.choice(("north", "east", "south", "west"))}
        if name == "sail" and self.roams:
            cell = rng.randrange(self.world["cells"] if rng.random() < 0.15 else HOT_CELLS)
            cell = rng.choice(self.lure) if self.lure and rng.random() < 0.5 else cell
            return {"cell": cell} if cell != self.at[0] else None
        return None


def encode(data):
    return base64.b64encode(data).decode()

"""A player of the larger game: homesteads, stalls, gardens, ground, letters and peeks."""

import asyncio
import itertools
import time
from asyncio import sleep
from collections import Counter

import player
from items import RECIPES
from mirror import HomesteadMirror
from player import encode, marker
from safety import HOMESTEAD_EVENT_OF

MIX = {
    **player.MIX, "claim": 8, "abandon": 0.15, "share": 2, "unshare": 0.5, "remove": 0.3, "pave": 1, "plant": 6, "harvest": 2,
    "price": 6, "buy": 12, "sculpt": 3, "settle": 1, "build": 12, "put": 7, "cross": 2, "paint": 0.5, "gather": 26,
}  # fmt: skip
letter_numbers = itertools.count(1)


class Player(player.Player):
    mix, mirror_class = MIX, HomesteadMirror

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.home = self.held_since = None
        self.stays = None  # The cell that it is to sail to, and not to leave.
        self.tasks.append(asyncio.create_task(self._correspond()))

    def shout(self, count):
        for action_id in itertools.islice(player.action_ids, max(0, count) if self.socket else 0):
            self._send_act(action_id, {"say": {"text": f"audit {action_id} ".ljust(200, "!")}})

    def _hear(self, m):
        if m["type"] == "peek":  # It may be older than what was seen, and is not the player's cell.
            m = {**m, "scene": None}
        elif m["type"] in ("view", "stale", "waiting", "resumed"):
            held = m["scene"]["stale"] if m["type"] == "view" else m.get("why")
            self.held_since = (self.held_since or time.monotonic()) if held else None
        super()._hear(m)
        if m["type"] == "view":
            self.home = m["scene"]["satchel"]["home"]
            if m["scene"]["view"]["homestead"]:
                self.peer.world.homesteads.add(m["scene"]["cell"])

    async def _correspond(self):
        """Posts each letter until it is confirmed, and sometimes again after that. Peeks at its mailbox and at islands."""
        rng, world, letter = self.rng, self.peer.world, None
        while True:
            await sleep(rng.expovariate(0.7))
            keys = [p.player.key for p in world.everybody if p.player.key not in (None, self.key) and p.player.seen]
            if not (self.socket and self.mirror and self.playing and keys):
                continue
            if rng.random() < 0.5:
                cells = {"cell": rng.choice(sorted(world.groups))} if world.groups and rng.random() < 0.6 else {}
                self.ask("peek", **cells)
                continue
            if not letter:
                n = next(letter_numbers)
                text = {"sent": 1_700_000_000_000 + n, "text": f"letter {n}", "home": None, "festival": None}
                letter = {"to": rng.choice(keys), "action": {"letter": {"name": self.peer.name, "letter": text}}}
            reply = await self.ask("post", **letter)
            if rng.random() < (0.8 if reply and reply["type"] == "posted" else 0.2):
                letter = None

    def _choose(self, name, action_id):
        rng, m, world = self.rng, self.mirror, self.peer.world
        if self.stays is not None and self.at[0] != self.stays:
            return {"cell": self.stays} if name == "sail" else None
        if self.stays is not None and name in ("sail", "cross"):
            return None
        have = Counter(self.kinds.get(item) for item in m.carried)
        of = lambda *designs: sorted(n for n, (design, _) in m.buildings.items() if design in designs)
        can = lambda what: all(have[kind] >= n for kind, n in RECIPES[what].items())
        keeps = self.key == m.owner or self.key in m.friends
        if name in ("build", "put", "take", "paint", "sculpt", "settle") and m.owner and not keeps and rng.random() < 0.9:
            return None
        if name == "gather" and len(m.carried) < 30:
            wanted = rng.choice(("driftwood", "driftwood", "driftwood", "floatstone", "floatstone", "sunberry"))
            return {"node": rng.choice([i for i, node in enumerate(self.nodes) if node["kind"] == wanted] or [None])}
        if name == "craft":
            kinds = [kind for kind, most in (("plank", 4), ("brick", 1), ("rope", 1)) if can(kind) and have[kind] < most]
            return {"kind": rng.choice(kinds)} if kinds else None
        if name == "build":
            designs = [d for d in (("stall", "garden", "chest") if m.owner else ("chest",)) if can(d) and len(of(d)) < 2]
            return {"design": designs[0], "at": None, "inscription": encode(marker(action_id))} if designs else None
        if name == "put" and of("stall") and m.carried:
            return {"chest": rng.choice(of("stall")), "item": rng.choice(sorted(m.carried))}
        if name == "claim":
            is_wild = not m.owner and len(m.slots) == 1 and not m.buildings and not m.patches and self.at[0] > 2
            return {"title": f"audit {action_id}"} if is_wild and (self.home is None or rng.random() < 0.2) else None
        if name == "abandon":
            return {} if m.owner == self.key else None
        if name == "share" and m.owner == self.key and len(m.slots) > 1:
            return {"player": rng.choice([a["player"] for a in m.slots.values() if a["player"] != self.key])}
        if name == "unshare" and m.owner == self.key and m.friends:
            return {"player": rng.choice(sorted(m.friends))}
        if name == "remove" and keeps and m.buildings:
            return {"building": rng.choice(sorted(m.buildings))}
        if name == "pave" and keeps:
            return {"surface": "cobbles", "tiles": [rng.randrange(26, 38) * 64 + rng.randrange(26, 38)]}
        if name == "plant" and keeps and have["sunberry"] and of("garden"):
            return {"garden": rng.choice(of("garden")), "item": next(i for i in m.carried if self.kinds.get(i) == "sunberry")}
        if name == "harvest" and m.crops:
            return {"building": min(m.crops)}
        if name == "price" and keeps and (stalls := [s for s in of("stall") if s not in m.prices or rng.random() < 0.1]):
            return {"stall": rng.choice(stalls), "price": rng.choice(("driftwood", "floatstone"))}
        if name == "buy" and (stalls := [s for s, kind in m.prices.items() if have[kind] and m.buildings.get(s, (0, 0))[1]]):
            stall = rng.choice(stalls)
            wares = [item for item in sorted(m.buildings[stall][1]) if self.kinds.get(item) != m.prices[stall]]
            return {"stall": stall, "item": wares[0], "price": m.prices[stall]} if wares else None
        if name == "sculpt" and (m.owner or self.at[0] <= 2):
            spot = {axis: 16 * rng.randrange(6, 10) + rng.randrange(7, 10) for axis in "xy"}
            return {"brush": rng.choice(("sand", "moss", "clay", "snow")), "size": rng.randrange(3, 6), "spots": [spot]}
        if name == "settle" and (fresh := [p for p, (chunk, dabs) in m.patches.items() if dabs and not chunk]):
            return {"patch": rng.choice(fresh), "old": ""}
        if name == "sail" and not (self.lure and rng.random() < 0.4) and (luck := rng.random()) < 0.6:
            cell = rng.randrange(self.world["cells"]) if self.home is None or not world.homesteads else self.home
            cell = rng.choice(sorted(world.homesteads)) if luck < 0.3 and world.homesteads else cell
            return {"cell": cell} if cell != self.at[0] else None
        return None if name in HOMESTEAD_EVENT_OF else super()._choose(name, action_id)

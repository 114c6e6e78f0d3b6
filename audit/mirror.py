"""What a client knows of a cell, kept up by the table of events in docs/PROTOCOL.md.

Players choose their actions from it, and the checker uses it to show that every view is the sum of the events before it.
"""

CHAT_LINES = 64


def item_id(item):
    """The protocol's table does not say where an item is an id and where an object, so take either."""
    return item["id"] if isinstance(item, dict) else item


def ids(items):
    return {item_id(item) for item in items}


def split(tagged):
    """An action, event or outcome as (name, fields)."""
    return (tagged, {}) if isinstance(tagged, str) else next(iter(tagged.items()))


class Mirror:
    def __init__(self, view, player=None, satchel=None):
        self.slots = {i: a for i, a in enumerate(view["avatars"]) if a}
        self.offers = {i: a["offer"] for i, a in self.slots.items() if a["offer"]}
        self.ground = {item_id(g["item"]) for g in view["ground"]}
        self.buildings = {b["id"]: (b["design"], ids(b["items"])) for b in view["buildings"]}
        self.chat = [line["text"] for line in view["chat"]]
        self.mural, self.pages = view["mural"], list(view["pages"])
        self.player, self.catalog = player, view.get("catalog")
        self.carried = ids(satchel["items"]) | ids(c["item"] for c in satchel["crafts"]) if satchel else set()

    def player_at(self, slot):
        return self.slots.get(slot, {}).get("player")

    def shared(self):
        """The part that is the same for everybody at one version."""
        return {
            "avatars": {slot: a["player"] for slot, a in self.slots.items()},
            "ground": self.ground,
            "buildings": self.buildings,
            "chat": self.chat,
            "mural": self.mural,
            "pages": self.pages,
            "catalog": self.catalog,
        }

    def _hand(self, slot, gains=(), loses=()):
        if self.player and self.player_at(slot) == self.player:
            self.carried = self.carried - ids(loses) | ids(gains)

    def _chest(self, number):
        return self.buildings.get(number, (None, set()))[1]

    def apply(self, event):
        name, e = split(event)
        who = e.get("who")
        if name in ("gathered", "craft_begun"):
            self._hand(who, [e["item"]], e.get("used", ()))
        elif name == "built":
            self._hand(who, loses=e["used"])
            self.buildings.pop(e["crumbled"], None)
            self.buildings[e["building"]] = (e["design"], set())
        elif name == "dropped":
            self._hand(who, loses=[e["item"]])
            self.ground = (self.ground | {item_id(e["item"])}) - {item_id(e["blown_away"])}
        elif name == "picked_up":
            self._hand(who, [e["item"]])
            self.ground.discard(item_id(e["item"]))
        elif name == "put":
            self._hand(who, loses=[e["item"]])
            self._chest(e["chest"]).add(item_id(e["item"]))
        elif name == "took":
            self._hand(who, [e["item"]])
            self._chest(e["chest"]).discard(item_id(e["item"]))
        elif name == "offered":
            self.offers[who] = {**e, "id": e["offer"]}
        elif name == "traded":
            self._hand(who, e["got"], e["gave"])
            self._hand(e["with"], e["gave"], e["got"])
            self.offers.pop(e["with"], None)
        elif name == "cancelled":
            self.offers.pop(who, None)
        elif name == "said":
            self.chat = (self.chat + [e["text"]])[-CHAT_LINES:]
        elif name == "patched":
            self.catalog = e["catalog"]
        elif name == "painted":
            self.mural = e["mural"]
        elif name in ("arrived", "returned"):
            if e["slot"] is not None:
                self.slots[e["slot"]] = e
            if name == "arrived" and e["player"] == self.player:
                self.carried = ids(e["items"])
        elif name in ("departed", "left"):
            self.slots.pop(e["slot"], None)
            self.offers.pop(e["slot"], None)
        if e.get("sealed"):
            self.pages.append(e["sealed"])


class HomesteadMirror(Mirror):
    """Also homesteads, stalls, gardens and the ground."""

    def __init__(self, view, player=None, satchel=None):
        super().__init__(view, player, satchel)
        home = view["homestead"]
        self.owner = home and home["owner"]["player"]
        self.friends = {f["player"] for f in home["friends"]} if home else set()
        self.prices = {p["stall"]: p["kind"] for p in home["prices"]} if home else {}
        self.crops = {c["building"] for c in home["crops"]} if home else set()
        self.patches = {p["id"]: (p["chunk"], [(d["brush"], d["size"], d["at"]) for d in p["dabs"]]) for p in view["terrain"]}

    def shared(self):
        return {**super().shared(), **{k: getattr(self, k) for k in ("owner", "friends", "prices", "crops", "patches")}}

    def apply(self, event):
        super().apply(event)
        name, e = split(event)
        who = e.get("who")
        if name == "claimed":
            self.owner = self.player_at(who)
        elif name == "abandoned":
            self.owner, self.friends, self.prices, self.crops = None, set(), {}, set()
        elif name == "shared":
            self.friends = self.friends | {e["player"]}
        elif name == "unshared":
            self.friends = self.friends - {e["player"]}
        elif name == "removed":
            self.buildings.pop(e["building"], None)
            self.prices.pop(e["building"], None)
            self.crops.discard(e["building"])
        elif name == "planted":
            self._hand(who, loses=[e["item"]])
            self.crops.add(e["garden"])
        elif name == "harvested":
            self._hand(who, [e["item"]])
        elif name == "priced":
            self.prices.pop(e["stall"], None)
            if e["price"]:
                self.prices[e["stall"]] = e["price"]
        elif name == "bought":
            self._hand(who, [e["got"]], [e["gave"]])
            self._chest(e["stall"]).discard(item_id(e["got"]))
            self._chest(e["stall"]).add(item_id(e["gave"]))
        elif name == "sculpted":
            for spot in e["spots"]:  # The players' dabs lie within one patch.
                patch = spot["y"] // 16 * 16 + spot["x"] // 16
                chunk, dabs = self.patches.get(patch, (None, []))
                self.patches[patch] = (chunk, dabs + [(e["brush"], e["size"], spot)])
        elif name == "settled":
            self.patches[e["patch"]] = (e["chunk"], [])

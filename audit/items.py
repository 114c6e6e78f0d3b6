"""Counts items exactly: what the cells hold at the end is what the saved actions made, less what they used up.

An event that a client saw names its items. For a saved action whose event nobody saw, the recipe or the node gives their
kinds. An action without a definite outcome is settled by its retry, its event, its inscription, or else by the cells'
`serial` numbers, which count all that they have made. If the total is still open after that, the report says so.
"""

import base64
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from history import Action, History
from mirror import split

Entry = dict[str, Any]
Violation = tuple[Any, ...]

RECIPES = {
    "plank": {"driftwood": 2},
    "brick": {"floatstone": 2},
    "rope": {"skyflax": 2},
    "chest": {"plank": 1, "driftwood": 1},
    "stall": {"plank": 2, "brick": 1},
    "garden": {"plank": 1, "floatstone": 1},
}
# Each of these actions takes one serial number of its cell.
NUMBERED = ("gather", "craft", "harvest", "build", "offer")
# Stands for one item whose kind the record does not show. It still counts as one.
ANY = "any kind"
# A drop on ground that holds so many items blows one away.
FULL_GROUND = 24
# Where the ground was seen this full, a drop in doubt may have done so.
NEARLY_FULL_GROUND = 20


@dataclass(frozen=True)
class Effect:
    """The kinds of the items that some actions make and use up, and how many serial numbers they take."""

    made: tuple[str, ...] = ()
    used: tuple[str, ...] = ()
    serials: int = 0

    def __add__(self, other: "Effect") -> "Effect":
        made, used = sorted(self.made + other.made), sorted(self.used + other.used)
        return Effect(tuple(made), tuple(used), self.serials + other.serials)

    @property
    def net(self) -> int:
        return len(self.made) - len(self.used)

    def explains(self, appeared: Counter[str], missing: Counter[str]) -> bool:
        """Whether it leaves just these traces. An item that it both makes and uses up leaves none."""
        made, used = Counter(self.made), Counter(self.used)
        unknown_made, unknown_used = made.pop(ANY, 0), used.pop(ANY, 0)
        return (
            self.net == appeared.total() - missing.total()
            and (missing - used).total() <= unknown_used
            and ((appeared + used) - (missing + made)).total() <= unknown_made
        )


class Census:
    """Every item that the record shows, and what the events that were seen did to it."""

    def __init__(self, h: History) -> None:
        self.kinds: dict[str, str] = {}
        self.shown_by: dict[str, Entry] = {}
        self.made: dict[str, Entry] = {}
        self.used: dict[str, Entry] = {}
        self.violations: list[Violation] = []
        self.nodes: dict[int, list[str]] = {}
        self.littered = {cell for _, cell, e in h.named("dropped") if e["blown_away"]}
        for entry, _, event in h.events.values():
            self._follow(entry, *split(event["event"]))
        for entry, state in h.states():
            self._read(entry, state)

    def _note(self, entry: Entry, items: list[Entry]) -> None:
        for item in items:
            if self.kinds.setdefault(item["id"], item["kind"]) != item["kind"]:
                self.violations.append((f"item {item['id']} has two kinds", self.shown_by[item["id"]], entry))
            self.shown_by[item["id"]] = entry

    def _once(self, table: dict[str, Entry], item: str, what: str, entry: Entry) -> None:
        if item in table:
            self.violations.append((f"item {item} was {what} twice", table[item], entry))
        table[item] = entry

    def _follow(self, entry: Entry, name: str, e: Entry) -> None:
        used: list[Entry] = [e["item"]] if name == "planted" else e.get("used", [])
        if e.get("input"):
            used = [e["input"]]
        self._note(entry, [*used, e["item"]] if "item" in e else used)
        if name in ("gathered", "craft_begun", "harvested"):
            self._once(self.made, e["item"]["id"], "made", entry)
        for item in filter(None, [*(item["id"] for item in used), e.get("blown_away")]):
            self._once(self.used, item, "used up", entry)

    def _read(self, entry: Entry, state: Entry) -> None:
        self.nodes[state["cell"]] = [node["kind"] for node in state["view"]["nodes"]]
        self._note(entry, [litter["item"] for litter in state["view"]["ground"]])
        if len(state["view"]["ground"]) >= NEARLY_FULL_GROUND:
            self.littered.add(state["cell"])
        if "satchel" in state:
            self._note(entry, state["satchel"]["items"] + [craft["item"] for craft in state["satchel"]["crafts"]])
            return
        held = [item for item, _ in state["ledger"]["items"]]
        self._note(entry, held)
        for item, count in Counter(item["id"] for item in held).items():
            if count > 1:
                self.violations.append((f"item {item} is in one cell {count} times", entry))

    def effects(self, action: Action, cell: int | None) -> set[Effect]:
        """What the action did if it happened, in that cell if that is known. Only a drop can have two readings."""
        fields = action.fields
        if action.name == "gather" and cell in self.nodes and fields["node"] is not None:
            return {Effect(made=(self.nodes[cell][fields["node"]],))}
        if action.name in ("gather", "harvest"):
            return {Effect(made=(ANY,))}
        if action.name == "craft":
            return {Effect((fields["kind"],), tuple(Counter(RECIPES[fields["kind"]]).elements()))}
        if action.name == "build":
            return {Effect(used=tuple(Counter(RECIPES[fields["design"]]).elements()))}
        if action.name == "plant":
            return {Effect(used=(self.kinds[fields["item"]],))}
        if action.name == "drop" and (self.littered if cell is None else cell in self.littered):
            return {Effect(), Effect(used=(ANY,))}
        return {Effect()}


def inscribed(h: History) -> dict[int, int]:
    """The cell of each action whose marker is in a logbook at the end."""
    reads = [q for q in h.questions.values() if q.reply and "data" in q.reply["m"]]
    chunks = {q.sent["m"]["hash"]: q.reply["m"]["data"] for q in reads}
    found = {}
    for cell, entry in h.final.items():
        ledger = entry["m"]["audit"]["ledger"]
        pages = [chunks.get(page["hash"], "") for page in ledger["pages"]] + [ledger["open_page"]]
        for number in re.findall(rb"<<audit (\d+)>>", b"".join(map(base64.b64decode, pages))):
            found[int(number)] = cell
    return found


def settle(h: History) -> tuple[list[tuple[Action, int]], list[Action]]:
    """The actions that happened, each with its cell, and those that are still in doubt."""
    happened, in_doubt, builds = [], [], inscribed(h)
    for action in h.actions.values():
        cells = [cell for cell, _ in action.events] + [r.outcome[1]["cell"] for r in action.answered("saved")]
        if cells:
            happened.append((action, cells[0]))
        elif action.name == "build":
            if action.id in builds:
                happened.append((action, builds[action.id]))
        elif action.may_have_happened:
            in_doubt.append(action)
    return happened, in_doubt


def place_of(action: Action) -> tuple[int, int]:
    """The cell and version of an action that was seen or acknowledged."""
    return (action.events or [(r.outcome[1]["cell"], r.outcome[1]["version"]) for r in action.answered("saved")])[0]


def effects_of_drop(h: History, drop: Action, in_doubt: list[Action]) -> set[Effect]:
    """Whether a saved drop blew an item away, by the ground as it was last shown and all drops and pick-ups since."""
    cell, version = place_of(drop)
    shown = [(s["version"], len(s["view"]["ground"])) for _, s in h.states() if s["cell"] == cell]
    since, size = max((pair for pair in shown if pair[0] < version), default=(0, 0))
    moves = [(place_of(a), a.name) for a in h.actions.values() if a.name in ("drop", "pick_up") and a.happened]
    doubts = Counter(a.name for a in in_doubt if a.sent["i"] < drop.answered("saved")[0].reply["i"])
    least, most = size - doubts["pick_up"], size + doubts["drop"]
    for _, name in sorted(move for move in moves if (cell, since) < move[0] < (cell, version)):
        step = 1 if name == "drop" else -1
        least = min(least + step, FULL_GROUND - doubts["pick_up"])
        most = min(most + step, FULL_GROUND + doubts["drop"])
    return {Effect(used=(ANY,)) if size >= FULL_GROUND else Effect() for size in (least, most)}


def readings(
    h: History, census: Census, happened: list[tuple[Action, int]], in_doubt: list[Action], serials: int
) -> set[Effect]:
    """All that the unseen events can have come to, if the actions in doubt took exactly so many serial numbers."""
    totals = {Effect()}
    for action, cell in happened:
        if not action.events and (effects := census.effects(action, cell)) != {Effect()}:
            if action.name == "drop":
                effects = effects_of_drop(h, action, in_doubt)
            totals = {total + effect for total in totals for effect in effects}
    for action in in_doubt:
        serial = Effect(serials=int(action.name in NUMBERED))
        more = {total + effect + serial for total in totals for effect in census.effects(action, None)}
        totals |= {total for total in more if total.serials <= serials}
    return {total for total in totals if total.serials == serials}


def items_are_conserved(h: History) -> Iterator[Violation]:
    """Every item is made once, and ends in one place or is used up once. Their number is exactly what the actions give."""
    census = Census(h)
    yield from census.violations
    if not h.final or len(h.final) < h.notes["final"][0]["cells"]:
        return  # `recovers` reports that.
    places: dict[str, Entry] = {}
    for cell, entry in h.final.items():
        for item in {item["id"] for item, _ in entry["m"]["audit"]["ledger"]["items"]}:
            if other := places.get(item) or census.used.get(item):
                yield f"item {item} is in cell {cell}, and also elsewhere or used up", other, entry
            places[item] = entry
    h.examined["items_are_conserved"] += len(census.kinds)

    happened, in_doubt = settle(h)
    taken = Counter(cell for action, cell in happened if action.name in NUMBERED)
    spare = {cell: entry["m"]["audit"]["view"]["serial"] - taken[cell] for cell, entry in h.final.items()}
    possible = readings(h, census, happened, in_doubt, sum(spare.values()))
    if not possible or min(spare.values()) < 0:
        odd = {cell: count for cell, count in spare.items() if count}
        yield f"cells have made more or fewer things than their actions can have: {odd}", *map(h.final.get, odd)
        return

    appeared = [item for item in census.kinds if item not in census.made]
    missing = [item for item in census.kinds if item not in places and item not in census.used]
    kinds = [Counter(census.kinds[item] for item in items) for items in (appeared, missing)]
    nets = sorted({effect.net for effect in possible})
    if not any(effect.explains(*kinds) for effect in possible):
        yield miscount(census, appeared, missing, nets, h.notes["final"][0])
    elif len(nets) > 1:
        what = f"the exact number of items: {len(in_doubt)} actions in doubt leave {len(nets)} totals open"
        h.notes["not_checked"].append({"what": what})


def miscount(census: Census, appeared: list[str], missing: list[str], nets: list[int], end: Entry) -> Violation:
    net = len(appeared) - len(missing)
    surplus = net - min(nets, key=lambda due: abs(due - net))
    if surplus > 0:
        what, suspects = f"{surplus} too many, from nowhere", appeared
    elif surplus < 0:
        what, suspects = f"{-surplus} vanished", missing
    else:
        what, suspects = "as many vanished as came from nowhere", missing + appeared
    return f"items: {what}. No seen event accounts for {suspects}", *map(census.shown_by.get, suspects[:3]), end

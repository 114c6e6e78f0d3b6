"""A record, indexed for the checks. It judges nothing itself."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from mirror import split

CROSSINGS = ("cross", "sail")


@dataclass
class Request:
    """One `act` or question, and its reply if it got one."""

    sent: dict
    reply: dict = None

    @property
    def outcome(self):
        return split(self.reply["m"]["outcome"]) if self.reply else (None, {})


@dataclass
class Action:
    id: int
    name: str
    fields: dict
    requests: list = field(default_factory=list)
    events: list = field(default_factory=list)  # The (cell, version) of each that names it.

    @property
    def sent(self):
        return self.requests[0].sent

    def answered(self, outcome):
        return [r for r in self.requests if r.outcome[0] == outcome]

    @property
    def happened(self):
        return bool(self.events or self.answered("saved"))

    @property
    def may_have_happened(self):
        return self.happened or not (self.answered("against_rules") or self.answered("refused"))


class History:
    """Every entry gains `i`, its place in the record. Those of a connection gain its `peer` and `player`."""

    def __init__(self, entries):
        self.entries, self.notes = entries, defaultdict(list)
        self.actions, self.questions, self.strays = {}, {}, []
        self.sightings, self.events = [], {}  # (entry, cell, event), and the first of them by (cell, version)
        self.scenes, self.audits = [], []
        self.connections, self.closed = defaultdict(list), {}
        self.examined = Counter()
        peers, players, waiting = {}, {}, defaultdict(list)
        for i, entry in enumerate(entries):
            entry["i"] = i
            if entry["k"] not in ("sent", "got"):
                self.notes[entry["k"]].append(entry)
                if entry["k"] == "open":
                    peers[entry["c"]] = entry["peer"]
                elif entry["k"] == "close":
                    self.closed[entry["c"]] = entry
                continue
            m, entry["peer"] = entry["m"], peers[entry["c"]]
            if m["type"] == "hello":
                players.setdefault(entry["peer"], m["player"])
            entry["player"] = players.get(entry["peer"])
            self.connections[entry["c"]].append(entry)
            (self._sent if entry["k"] == "sent" else self._got)(entry, m, waiting)
        for place, (_, _, event) in self.events.items():
            if event.get("action") in self.actions:
                self.actions[event["action"]].events.append(place)
        self.players = players
        after = self.notes["final"][0]["i"] if self.notes["final"] else len(entries)
        self.final = {e["m"]["audit"]["cell"]: e for e in self.audits if self.questions[e["m"]["tag"]].sent["i"] > after}

    def _sent(self, entry, m, waiting):
        request = Request(entry)
        if m["type"] == "act":
            self.actions.setdefault(m["id"], Action(m["id"], *split(m["action"]))).requests.append(request)
            waiting[entry["c"], "id", m["id"]].append(request)
        elif "tag" in m:
            self.questions[m["tag"]] = request
            waiting[entry["c"], "tag", m["tag"]].append(request)

    def _got(self, entry, m, waiting):
        key = "id" if m["type"] == "outcome" else "tag"
        if m.get(key) is not None:
            if not (requests := waiting[entry["c"], key, m[key]]):
                return self.strays.append(entry)
            requests.pop(0).reply = entry
        if "scene" in m:
            self.scenes.append(entry)
        elif m["type"] == "audit":
            self.audits.append(entry)
        elif m["type"] == "events":
            for event in m["events"]:
                self.sightings.append((entry, m["cell"], event))
                self.events.setdefault((m["cell"], event["version"]), self.sightings[-1])

    def named(self, *names):
        """(entry, cell, fields) of each distinct event of these names."""
        for entry, cell, event in self.events.values():
            name, fields = split(event["event"])
            if name in names:
                yield entry, cell, fields

    def states(self):
        """(entry, scene or audit) for every picture of a cell. Both have `cell`, `version` and `view`."""
        return [(e, e["m"]["scene"]) for e in self.scenes] + [(e, e["m"]["audit"]) for e in self.audits]

    def spans(self, kind):
        """(beginning, end) of each `kind` ... `kind_over` in the notes."""
        return zip(self.notes[kind], self.notes[kind + "_over"])

    def elapsed(self, since, until):
        """Seconds between two times, less those in which the machine itself stalled."""
        return until - since - sum(max(0, min(until, s["t"]) - max(since, s["since"])) for s in self.notes["stall"])

    def troubled(self, since, until):
        """Whether a fault was in force, or the world had yet to settle, at any point between two entries."""
        settled = max((n["i"] for n in self.notes["settled"] if n["i"] < since["i"]), default=None)
        return settled is None or any(settled < n["i"] < until["i"] for n in self.notes["fault"])

    def fault_at(self, entry):
        return next((f["name"] for f in reversed(self.notes["fault"]) if f["i"] < entry["i"]), "no fault")

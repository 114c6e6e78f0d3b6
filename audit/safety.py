"""Checks that no answer was wrong. None reads a time.

Each takes a History and yields a tuple for each violation: what is wrong, and then the entries that show it.
`h.examined` counts what it had to judge, so that a check which saw nothing cannot pass for one that held.
"""

import base64
import re
from collections import Counter, defaultdict

from history import CROSSINGS
from items import items_are_conserved
from mirror import HomesteadMirror, ids, item_id, split
from order import actions_keep_their_order

EVENT_OF = {
    "walk": "walked", "gather": "gathered", "craft": "craft_begun", "build": "built", "drop": "dropped",
    "pick_up": "picked_up", "put": "put", "take": "took", "offer": "offered", "accept": "traded",
    "cancel": "cancelled", "say": "said", "write": "wrote", "paint": "painted", "cross": "departed", "sail": "departed",
}  # fmt: skip
HOMESTEAD_EVENT_OF = {
    "claim": "claimed", "abandon": "abandoned", "share": "shared", "unshare": "unshared", "remove": "removed", "pave": "paved",
    "plant": "planted", "harvest": "harvested", "price": "priced", "buy": "bought", "sculpt": "sculpted", "settle": "settled",
}  # fmt: skip


def answers(event, action):
    name, e = split(event["event"])
    if action.name in HOMESTEAD_EVENT_OF:
        same = all(e[k] == v for k, v in action.fields.items() if k in e and k != "item")
        is_its_item = "item" not in action.fields or item_id(e.get("got") or e.get("item")) == action.fields["item"]
        return event.get("action") == action.id and name == HOMESTEAD_EVENT_OF[action.name] and same and is_its_item
    return (
        event.get("action") == action.id
        and name == EVENT_OF[action.name]
        and all(e[k] == action.fields[k] for k in ("text", "to", "chest", "offer") if k in action.fields)
        and ("item" not in action.fields or item_id(e["item"]) == action.fields["item"])
        and (action.name != "sail" or e["to"] == action.fields["cell"])
    )


def saved_means_saved(h):
    """A saved action is the event at the version that it was given, and the cell ends no earlier than that."""
    for action in h.actions.values():
        for request in action.answered("saved"):
            h.examined["saved_means_saved"] += 1
            cell, version = request.outcome[1]["cell"], request.outcome[1]["version"]
            if (seen := h.events.get((cell, version))) and not answers(seen[2], action):
                yield f"action {action.id} was saved as {cell}@{version}, which is another event", request.reply, seen[0]
            if (final := h.final.get(cell)) and final["m"]["audit"]["version"] < version:
                yield f"action {action.id} was saved as {cell}@{version}, but the cell ends earlier", request.reply, final


def logbooks_hold_what_was_written(h):
    """At the end each saved write is whole in its cell's logbook, once; one that was denied is nowhere."""
    chunks = {q.sent["m"]["hash"]: q.reply["m"]["data"] for q in h.questions.values() if q.reply and "data" in q.reply["m"]}
    books, found = {}, defaultdict(list)
    for cell, entry in h.final.items():
        ledger = entry["m"]["audit"]["ledger"]
        for chunk in filter(None, ledger["pages"] + [entry["m"]["audit"]["view"]["mural"]]):
            if chunk["hash"] not in chunks:
                yield f"chunk {chunk['hash']} of cell {cell} could not be read", entry
        parts = [chunks.get(page["hash"], "") for page in ledger["pages"]] + [ledger["open_page"]]
        books[cell] = b"".join(map(base64.b64decode, parts))
        for number in re.findall(rb"<<audit (\d+)>>", books[cell]):
            found[int(number)].append(cell)
    for action in h.actions.values():
        if action.name in ("write", "build"):
            h.examined["logbooks_hold_what_was_written"] += 1
            data = base64.b64decode(action.fields.get("data") or action.fields["inscription"])
            cells = found[action.id]
            evidence = action.sent, *(r.reply for r in action.requests if r.reply)
            if len(cells) > action.may_have_happened:
                yield f"action {action.id} is in the logbooks of {cells}", *evidence
            for cell in {r.outcome[1]["cell"] for r in action.answered("saved")} | {c for c, _ in action.events}:
                if cell in books and data not in books[cell]:
                    yield f"action {action.id} is missing from the logbook of cell {cell}", *evidence


def one_history(h):
    """Everybody sees the same event under a version, and one coordinator in an epoch. No cell ends before any of them."""
    for entry, cell, event in h.sightings:
        h.examined["one_history"] += 1
        first = h.events[cell, event["version"]]
        if event != first[2]:
            yield f"{cell}@{event['version']} is both {first[2]} and {event}", first[0], entry
    shown = [(e, cell, version) for (cell, version), (e, _, _) in h.events.items()]
    for entry, cell, version in shown + [(e, s["cell"], s["version"]) for e, s in h.states()]:
        if (final := h.final.get(cell)) and entry["i"] < h.notes["final"][0]["i"] and final["m"]["audit"]["version"] < version:
            yield f"{cell}@{version} was shown, but the cell ends earlier", entry, final
    claims = [(e, e["m"]["scene"]) for e in h.scenes if not e["m"]["scene"]["stale"]]
    for q in h.questions.values():
        if q.reply and "status" in q.reply["m"]:
            claims += [(q.reply, c) for c in q.reply["m"]["status"]["hosted"] if c["role"] == "coordinator"]
    leaders = {}
    for entry, claim in claims:
        if claim["coordinator"] is None:
            continue  # The peer does not know who it is, which names no second one.
        leader, source = leaders.setdefault((claim["cell"], claim["epoch"]), (claim["coordinator"], entry))
        if leader != claim["coordinator"]:
            yield f"cell {claim['cell']} has two coordinators in epoch {claim['epoch']}", source, entry


def views_are_sums_of_events(h):
    """Each view and satchel is the one before it plus the events between, wherever somebody saw those."""
    chains = defaultdict(list)
    for entry, state in h.states():
        chains[state["cell"], None].append((entry, state))
        if "satchel" in state:
            chains[state["cell"], entry["player"]].append((entry, state))
    for (cell, player), chain in chains.items():
        chain.sort(key=lambda link: link[1]["version"])
        for (source, before), (entry, after) in zip(chain, chain[1:]):
            mirror, version = HomesteadMirror(before["view"], player, player and before["satchel"]), before["version"]
            while version < after["version"] and (seen := h.events.get((cell, version + 1))):
                version += 1
                name, e = split(seen[2]["event"])
                action = h.actions.get(seen[2].get("action"))
                if not player and action and "who" in e and mirror.player_at(e["who"]) != action.sent["player"]:
                    yield f"{cell}@{version} credits action {action.id} to another player", action.sent, seen[0]
                if name == "departed" and e["player"] == player and ids(e["items"]) != mirror.carried:
                    yield f"{cell}@{version} departs with other items than {sorted(mirror.carried)}", source, seen[0]
                mirror.apply(seen[2]["event"])
            if version == after["version"]:
                h.examined["views_are_sums_of_events"] += 1
                shown = HomesteadMirror(after["view"], player, player and after["satchel"])
                want, got = ({"satchel": m.carried} if player else m.shared() for m in (mirror, shown))
                for part in want:
                    if want[part] != got[part]:
                        yield f"{cell}@{version} shows {part} {got[part]}, but its events make {want[part]}", source, entry


def no_gaps(h):
    """On a connection, events follow from the view, or from where the client resumed."""
    for entries in h.connections.values():
        at = last = offered = None
        for entry in entries:
            m = entry["m"]
            if m["type"] == "subscribe":
                offered = m.get("resume") or offered
            elif m["type"] == "view":
                at, last = (m["scene"]["cell"], m["scene"]["version"]), entry
            elif m["type"] == "resumed":
                at, last = (m["cell"], m["version"]), entry
                if offered != {"cell": m["cell"], "version": m["version"]}:
                    yield f"resumed at {at}, but the client was at {offered}", entry
            elif m["type"] == "events":
                for event in m["events"]:
                    h.examined["no_gaps"] += 1
                    if at != (m["cell"], event["version"] - 1):
                        yield f"{m['cell']}@{event['version']} follows {at}", last or entry, entry
                    at, last = (m["cell"], event["version"]), entry


def never_backward(h):
    """No client is shown a scene older than what it has seen of that cell, on any of its connections."""
    best = {}
    shown = [(e, cell, event["version"], False) for e, cell, event in h.sightings]
    shown += [(e, e["m"]["scene"]["cell"], e["m"]["scene"]["version"], True) for e in h.scenes]
    for entry, cell, version, is_scene in sorted(shown, key=lambda s: s[0]["i"]):
        h.examined["never_backward"] += is_scene
        high, source = best.get((entry["peer"], cell), (-1, None))
        if version > high:
            best[entry["peer"], cell] = (version, entry)
        elif is_scene and version < high:
            yield f"{entry['peer']} was shown {cell}@{version} after {cell}@{high}", source, entry


def asked_for(h):
    """(scene's entry, the latest request that it is certain to have come after), for the unmarked scenes."""
    for entries in h.connections.values():
        cause = None
        for entry in entries:
            m = entry["m"]
            if m["type"] == "subscribe":
                cause = cause or entry  # A view that follows a second one may have been on its way already.
            for event in m.get("events", ()):
                action = h.actions.get(event.get("action"))
                if action and action.name in CROSSINGS and action.sent["player"] == entry["player"]:
                    cause = max(cause, action.sent, key=lambda e: e["i"])
            if "scene" in m and not m["scene"]["stale"] and (m["type"] == "view" or m["tag"] in h.questions):
                yield entry, cause if m["type"] == "view" else h.questions[m["tag"]].sent


def unmarked_views_are_fresh(h):
    """A scene that is not marked stale includes every action acknowledged, to anybody, before it was asked for."""
    acks = [(r.reply, None) for a in h.actions.values() for r in a.answered("saved")]
    versions, own = {}, {}
    for entry, shown in sorted(acks + [(asked, e) for e, asked in asked_for(h)], key=lambda pair: pair[0]["i"]):
        if not shown:
            saved = entry["m"]["outcome"]["saved"]
            for table, key, value in ((versions, saved["cell"], saved["version"]), (own, entry["player"], entry["m"]["id"])):
                if value > table.get(key, (0,))[0]:
                    table[key] = (value, entry)
            continue
        h.examined["unmarked_views_are_fresh"] += 1
        scene = shown["m"]["scene"]
        for (floor, ack), part in ((versions.get(scene["cell"], (0, None)), "version"), (own.get(shown["player"], (0, None)), "last_action")):
            if scene[part] < floor:
                yield f"an unmarked view of cell {scene['cell']} has {part} {scene[part]}, below {floor}", ack, entry, shown


def outcomes_are_true(h):
    """An action applies at most once, its retries agree, and one that was denied did not happen."""
    for entry in h.strays:
        yield "a reply to nothing, or a second one", entry
    for entry, cell, event in h.events.values():
        if event.get("action") is not None and not (event["action"] in h.actions and answers(event, h.actions[event["action"]])):
            yield f"{cell}@{event['version']} answers an action that nobody sent", entry
    for action in h.actions.values():
        h.examined["outcomes_are_true"] += 1
        evidence = [e for r in action.requests for e in (r.sent, r.reply) if e] + [h.events[p][0] for p in action.events]
        places = set(action.events) | {(r.outcome[1]["cell"], r.outcome[1]["version"]) for r in action.answered("saved")}
        if len(places) > 1:
            yield f"action {action.id} applied at each of {sorted(places)}", *evidence
        if len({str(r.outcome) for r in action.answered("against_rules")}) > 1:
            yield f"action {action.id} was judged twice", *evidence
        if places and (action.answered("against_rules") or action.requests[0].outcome[0] == "refused"):
            yield f"action {action.id} was denied, yet is saved at {sorted(places)}", *evidence


def refused_retries_stay_refused(h):
    """`refused` is as final for a retry as for a first try: the protocol tells the client to act again under a new id."""
    for action in h.actions.values():
        if any(request.outcome[0] == "refused" for request in action.requests[1:]):
            h.examined["refused_retries_stay_refused"] += 1
            if action.happened:
                evidence = [e for r in action.requests for e in (r.sent, r.reply) if e]
                yield f"a retry of action {action.id} was refused, yet it is saved", *evidence, *(h.events[p][0] for p in action.events)


def avatars_are_in_one_place(h):
    """A key is born once, arrives only as it departed, and ends in one cell with no crossing left open."""
    departures = Counter((e["player"], cell, e["to"], frozenset(e["items"])) for _, cell, e in h.named("departed"))
    unseen = Counter(a.sent["player"] for a in h.actions.values() if a.name in CROSSINGS and a.may_have_happened and not a.events)
    births = set()
    first = {e["player"]: e["m"]["scene"] for e in reversed(h.scenes)}
    for entry, cell, event in h.events.values():
        if not (e := event["event"].get("arrived")):
            continue
        h.examined["avatars_are_in_one_place"] += 1
        departure = (e["player"], e["from"], cell, frozenset(e["items"]))
        # A birth is not marked. It is an empty-handed arrival, once, that the player's first scene already includes.
        scene = first.get(e["player"], {"cell": cell, "version": event["version"]})
        if not e["items"] and e["player"] not in births and scene["cell"] == cell and event["version"] <= scene["version"]:
            births.add(e["player"])
        elif departures[departure]:
            departures[departure] -= 1
        elif unseen[e["player"]]:
            unseen[e["player"]] -= 1
        else:
            yield f"{e['player']} arrived in cell {cell} without a departure to match", entry
    if not h.final or len(h.final) < h.notes["final"][0]["cells"]:
        return
    for entry in h.final.values():
        if outbound := entry["m"]["audit"]["outbound"]:
            yield f"a crossing never finished: {outbound}", entry
    for player, last in {e["player"]: e for e in h.scenes}.items():
        homes = [e for e in h.final.values() for key in e["m"]["audit"]["ledger"]["avatars"] if key == player]
        if len(homes) != 1:
            yield f"{player} ends in cells {[e['m']['audit']['cell'] for e in homes]}", last, *homes


def frozen(outage, peer, cell):
    """Whether that peer certainly could not reach a majority of that cell's voters."""
    voters = outage["groups"].get(str(cell))
    side = next((side for side in outage["sides"] if peer in side), None)
    return bool(voters and side) and 2 * len(set(voters) & set(side)) <= len(voters)


def no_majority_no_writes(h):
    """Within an outage, a frozen cell saves nothing new and gives no unmarked view."""
    unmarked = list(asked_for(h))
    for begin, end in h.spans("outage"):
        h.examined["no_majority_no_writes"] += sum(begin["i"] < a.sent["i"] < end["i"] for a in h.actions.values())
        for action in h.actions.values():
            if begin["i"] < action.sent["i"] < end["i"]:
                proofs = [(r.reply, r.outcome[1]["cell"]) for r in action.answered("saved")]
                for entry, cell in proofs + [h.events[place][:2] for place in action.events]:
                    if entry["i"] < end["i"] and frozen(begin, action.sent["peer"], cell):
                        yield f"cell {cell} saved action {action.id} without a majority", begin, action.sent, entry
        for entry, asked in unmarked:
            cell = entry["m"]["scene"]["cell"]
            if begin["i"] < asked["i"] and entry["i"] < end["i"] and frozen(begin, entry["peer"], cell):
                yield f"cell {cell} gave an unmarked view without a majority", begin, asked, entry


def a_login_fences_the_old(h):
    """Once a key has saved an action from a new place, nothing new is saved from the old one."""
    for begin, end in h.spans("twin"):
        saved = [(a.sent, r.reply) for a in h.actions.values() for r in a.answered("saved") if begin["i"] < a.sent["i"] < end["i"]]
        if login := min((reply for sent, reply in saved if sent["peer"] == begin["new"]), key=lambda e: e["i"], default=None):
            h.examined["a_login_fences_the_old"] += 1
            for sent, reply in saved:
                if sent["peer"] == begin["old"] and login["i"] < sent["i"] and reply["i"] < end["i"]:
                    yield f"{begin['old']} saved an action after {begin['new']} had logged in", login, sent, reply


CHECKS = [
    saved_means_saved, logbooks_hold_what_was_written, one_history, views_are_sums_of_events, no_gaps,
    never_backward, unmarked_views_are_fresh, outcomes_are_true, refused_retries_stay_refused, items_are_conserved,
    avatars_are_in_one_place, no_majority_no_writes, a_login_fences_the_old, actions_keep_their_order,
]  # fmt: skip

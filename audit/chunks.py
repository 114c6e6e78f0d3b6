"""Checks of murals and pages. They have the form of those in safety.py.

A scene's `mural` may be empty if the peer "could not get it in time". That is late rather than wrong, since
`view.mural` still names the chunk, but only as long as it is rare and `read` then gives the bytes.
"""

import base64
import functools

from blake3 import blake3

# The documents put no number on it. This is the audit's: the share of unmarked scenes that may lack their mural.
MOST_EMPTY = 0.01


@functools.lru_cache(maxsize=4096)
def hash_of(data):
    return blake3(base64.b64decode(data))


def reads(h):
    return [q for q in h.questions.values() if q.sent["m"]["type"] == "read" and q.reply]


def with_murals(h):
    return [(entry, scene) for entry in h.scenes if (scene := entry["m"]["scene"])["view"]["mural"]]


def chunks_are_what_was_stored(h):
    """All bytes that are shown or read have the hash that names them, and a mural's is that of what was painted."""
    shown = [(q.sent["m"]["hash"], q.reply["m"]["data"], q.reply) for q in reads(h) if "data" in q.reply["m"]]
    shown += [(scene["view"]["mural"]["hash"], scene["mural"], entry) for entry, scene in with_murals(h) if scene["mural"]]
    for entry, _, event in h.events.values():
        if (painted := event["event"].get("painted")) and (action := h.actions.get(event.get("action"))):
            shown.append((painted["mural"]["hash"], action.fields.get("data", ""), entry))
    for name, data, entry in shown:
        h.examined["chunks_are_what_was_stored"] += 1
        if hash_of(data) != name:
            yield f"chunk {name} stands for other bytes, whose hash is {hash_of(data)}", entry
    for entry in h.scenes:
        if entry["m"]["scene"]["mural"] and not entry["m"]["scene"]["view"]["mural"]:
            yield "a scene has a mural that its view does not name", entry


def empty_murals_are_rare(h):
    """An unmarked scene seldom lacks its mural, and never in the calm, when the world has settled and nothing fails."""
    current = [entry for entry, scene in with_murals(h) if not scene["stale"]]
    empty = [entry for entry in current if not entry["m"]["scene"]["mural"]]
    h.examined["empty_murals_are_rare"] += len(current)
    if len(empty) > MOST_EMPTY * len(current):
        yield f"{len(empty)} of {len(current)} unmarked scenes lack their mural", *empty
    for begin, end in h.spans("calm"):
        for entry in empty:
            if begin["i"] < entry["i"] < end["i"]:
                yield "a scene lacks its mural without any fault", entry


def painted_over(h, scene, by):
    """Whether a paint that was sent before the entry `by` has replaced the scene's mural."""
    for action in h.actions.values():
        if action.name == "paint" and action.sent["i"] < by["i"]:
            places = action.events + [(r.outcome[1]["cell"], r.outcome[1]["version"]) for r in action.answered("saved")]
            if any(cell == scene["cell"] and version > scene["version"] for cell, version in places):
                return True
    return False


def empty_murals_can_be_read(h):
    """A client that was shown an empty mural, and keeps reading it, gets it, unless it is painted over first.

    An error is allowed only while a fault is in force or the scene was stale, and never as the last word to a client
    that is still there at the end.
    """
    stayed = {q.reply["peer"] for q in h.questions.values() if q.reply for note in h.notes["final"] if note["i"] < q.sent["i"]}
    answered = reads(h)
    for entry, scene in with_murals(h):
        if scene["mural"]:
            continue
        name, errors = scene["view"]["mural"]["hash"], []
        for q in answered:
            if q.sent["peer"] == entry["peer"] and q.sent["m"]["hash"] == name and entry["i"] < q.reply["i"]:
                if "data" in q.reply["m"]:
                    h.examined["empty_murals_can_be_read"] += 1
                    break
                errors.append(q)
        else:
            last = errors[-1].reply if errors else h.entries[-1]
            h.examined["empty_murals_can_be_read"] += entry["peer"] in stayed
            if entry["peer"] in stayed and not painted_over(h, scene, last):
                yield f"{entry['peer']} never got the mural {name}", entry, last
        for q in errors:
            if not scene["stale"] and not h.troubled(q.sent, q.reply) and not painted_over(h, scene, q.reply):
                yield f"the mural {name} could not be read, without any fault", entry, q.sent, q.reply


CHECKS = [chunks_are_what_was_stored, empty_murals_are_rare, empty_murals_can_be_read]

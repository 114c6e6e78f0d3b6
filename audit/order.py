"""Checks that a player's actions take effect in the order in which they were sent. It has the form of those in safety.py."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from history import CROSSINGS, Action, History


def saved_in_its_place(h: History, action: Action) -> dict[str, int] | None:
    """Its cell and version, unless a retry may rightly have counted as sent anew.

    That is so if the first try may never have reached the peer, or if the peer or the visitor's door has changed since.
    """
    saved, sent = action.answered("saved"), action.sent
    if not saved or not action.requests[0].reply:
        return None
    changes = [note for note in h.notes["start"] + h.notes["page"] if note["peer"] == sent["peer"]]
    if any(sent["i"] < note["i"] < saved[0].sent["i"] for note in changes):
        return None
    return saved[0].outcome[1]


def may_have_crossed(crossings: list[Action], first: Action, second: Action) -> bool:
    """Whether one of these, whose place in the order is not known, can have come between the two."""
    until = second.answered("saved")[0].reply["i"]
    return any(
        crossing.sent["i"] < until and all(r.reply["i"] > first.sent["i"] for r in crossing.answered("saved"))
        for crossing in crossings
    )


def actions_keep_their_order(h: History) -> Iterator[tuple[Any, ...]]:
    """In one cell their versions rise, and each takes effect in the cell to which the crossings before it have led.

    Earlier releases did not promise that, so what was sent to one has no place in the order.
    """
    peers, placed, loose = Counter(h.players.values()), defaultdict(list), defaultdict(list)
    since = max((note["i"] for note in h.notes["earlier_release_over"]), default=-1)
    for action in h.actions.values():
        if peers[player := action.sent["player"]] > 1:
            continue  # A key that has run in two places has no one order.
        if action.sent["i"] > since and (place := saved_in_its_place(h, action)):
            placed[player].append((action, place["cell"], place["version"]))
        elif action.name in CROSSINGS and action.may_have_happened:
            loose[player].append(action)
    for player, actions in placed.items():
        latest: dict[int, tuple[int, Action]] = {}
        for action, cell, version in actions:
            h.examined["actions_keep_their_order"] += 1
            if cell in latest and version < latest[cell][0]:
                earlier = latest[cell][1]
                yield f"action {action.id} took effect before {earlier.id} in cell {cell}", earlier.sent, action.sent
            latest[cell] = (version, action)
        for (first, here, _), (second, there, _) in pairwise(actions):
            due = first.fields["cell"] if first.name == "sail" else here
            follows = there != here if first.name == "cross" else there == due
            if not follows and not may_have_crossed(loose[player], first, second):
                what = f"action {second.id} took effect in cell {there}, after {first.name} {first.id} in cell {here}"
                yield what, first.sent, second.sent

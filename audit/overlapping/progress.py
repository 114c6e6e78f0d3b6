"""Checks that the world went on whenever it could, and said why when it could not. They have the form of those in safety.py."""

from collections import defaultdict

import rulings
import service
from rulings import Excused

from .world import WHOLE_S, WORKS_S


def has_thaws(h):
    return any(note.get("thaws") for note in h.notes["run"])


def everything_is_answered(h):
    """As in service.py, which overlooks a peer that is still paused when its connection ends."""
    for what, sent, end in service.everything_is_answered(h):
        signals = [n["signal"] for n in h.notes["signal"] if n["peer"] == sent["peer"] and n["i"] < end["i"]]
        if "SIGSTOP" not in (signals[-2:] if signals[-1:] == ["SIGKILL"] else signals[-1:]):
            yield what, sent, end


def unmarked_subscribers_keep_up(h):
    """Under any fault, a subscriber has within ten seconds what was acknowledged in its cell, or is told that it is stale."""
    acks = defaultdict(list)
    for request in sorted((r for a in h.actions.values() for r in a.answered("saved")), key=lambda r: r.reply["i"]):
        acks[request.outcome[1]["cell"]].append((request.reply["t"], request.outcome[1]["version"], request.reply))
    for cell, since, until in service.unmarked_stretches(h):
        pauses = [n["t"] for n in h.notes["signal"] if n["peer"] == since["peer"] and n["i"] > since["i"]]
        end = min([until["t"], *pauses])
        if end - since["t"] < 10:
            continue
        shown = [(since["t"], since["m"].get("version") or since["m"].get("scene", {}).get("version", 0))]
        for e in h.connections[since["c"]]:
            if (scene := e["m"]["type"] == "view" and e["m"]["scene"]) and scene["cell"] == cell:
                shown.append((e["t"], scene["version"]))
            elif e["m"]["type"] in ("events", "resumed") and e["m"]["cell"] == cell:
                shown.append((e["t"], max([e["m"].get("version", 0)] + [event["version"] for event in e["m"].get("events", ())])))
        for t, version, ack in acks[cell]:
            if since["t"] < t < end - 10:
                h.examined["unmarked_subscribers_keep_up"] += 1
                if not any(when <= t + 10 and seen >= version for when, seen in shown) and h.elapsed(t, t + 10) > 8:
                    yield f"{since['peer']} was shown cell {cell} as current, without version {version}, for 10 s", since, ack
                    break


def everything_works_again(h):
    """After each heal every player saves and every cell answers."""
    for note in h.notes["recovery"]:
        h.examined["everything_works_again"] += 1
        if not note["works"] or h.elapsed(note["t"] - note["works"], note["t"]) > WORKS_S:
            yield f"the world worked after {note['works']} s; silent are {note['silent']}, and idle {note['players']}", note


def groups_are_whole_again(h):
    """Then each group has all its voters and one coordinator, and nobody says that a cell waits."""
    for note in h.notes["recovery"]:
        h.examined["groups_are_whole_again"] += 1
        if note["works"] and (not note["whole"] or note["whole"] > WHOLE_S):
            yield f"whole after {note['whole']} s; not so are {sorted(note['replicas'])}, and the advice is {note['advice']}", note


def last_thaw(h, cell, plateau):
    """`status` stops naming a custodian that has been silent for 30 s. This is the last that it named, unless the cell has gone on since."""
    named, epoch = [], 0
    notes = sorted((note for kind in ("survey", "plateau", "settled") for note in h.notes[kind] if note["i"] < plateau["i"]), key=lambda note: note["i"])
    for note in notes:
        latest = max((claim[1] for claim in note.get("coordinators", ()) if claim[0] == int(cell)), default=0)
        if note["k"] == "settled" or note["k"] == "plateau" and int(cell) not in note["silent"] or latest > epoch:
            named, epoch = [], max(epoch, latest)
        elif cell in note.get("thaws", ()):
            named = [note["thaws"][cell]]
    return named


def rebooted_since_all_was_well(h, plateau):
    """By the audit's own record. A disk that was emptied or put back is as much in doubt."""
    since = max((note["i"] for note in h.notes["settled"] if note["i"] < plateau["i"]), default=-1)
    return {n["peer"] for n in h.notes["disk"] if since < n["i"] < plateau["i"] and n["what"].startswith(("marks lost", "wiped", "old backup"))}


def majorities_resume(h):
    """A cell answers if a confirmed majority runs, of each group that any of its hosts names, or if the scene says that it must."""
    for note in h.notes["plateau"]:
        h.examined["majorities_resume"] += note["cells"] - len(note["silent"])
        if note.get("idle"):
            yield f"every cell answers, and yet these players save nothing: {note['idle']}", note
        for cell, hosts in note["replicas"].items():
            able = {name for name, host in hosts.items() if host["role"] not in ("unconfirmed", "learner") and name in host["voters"]}
            rosters = [set(host["voters"]) for host in hosts.values() if host["voters"]]
            thaws = [w["thaw"] for ws_ in note["advice"].values() for w in ws_ if int(cell) in w["cells"] and w["thaw"]]
            roles = {name: f"{host['role']} of {len(host['voters'])}" for name, host in hosts.items()}
            unconfirmed = {name for name, host in hosts.items() if host["role"] == "unconfirmed"}
            is_majority = lambda names: rosters and all(2 * len(names & roster) > len(roster) for roster in rosters)
            why = note["why"] if int(cell) in note["must"] else "a majority runs"
            what = f"cell {cell} stays silent although {why}: {roles}"
            if int(cell) in note["must"] or is_majority(able):
                lacks_custodian = has_thaws(h) and any(thaw["custodian"] in note["silent"] for thaw in thaws or last_thaw(h, cell, note))
                yield Excused(what, rulings.THAWS) if lacks_custodian else what, note
            elif is_majority(able | unconfirmed):
                is_bare = any(2 * (len((able | unconfirmed) & roster) - 1) <= len(roster) for roster in rosters)
                needs_a_rebooted = not is_majority(able | (unconfirmed - rebooted_since_all_was_well(h, note)))
                yield Excused(what, rulings.REBOOT) if is_bare and needs_a_rebooted else what, note


def nobody_is_left_guessing(h):
    """A player who has been held up for 15 s is told for whom, and is not sent after somebody who is online."""
    for note in h.notes["plateau"]:
        for name, at in note["held"].items():
            h.examined["nobody_is_left_guessing"] += 1
            advice = [w for w in note["advice"].get(name, ()) if w["stops_play"]]
            if not advice:
                yield f"{name}, last at {at}, is held up, and `status` does not say by what; silent are {note['silent']}", note
            for w in advice:
                if not w["needed"] and w.get("cause") in ("unknown", "voters", "former_voters"):
                    yield f"{name}, last at {at}, is held up, and `status` names nobody: {w}", note
                if w["absent"] and not w["thaw"] and sum(a["peer"] not in note["running"] for a in w["absent"]) < w["needed"]:
                    yield f"{name} is told to wait for peers that are online: {w}", note


def no_promises_without_thaws(h):
    """Unless its founder chose thaws, no cell waits for a custodian."""
    if not has_thaws(h):
        h.examined["no_promises_without_thaws"] += len(h.notes["survey"])
        for cell, note in {cell: note for note in reversed(h.notes["survey"]) for cell in note["thaws"]}.items():
            yield f"voters of cell {cell} have promised, in a world without thaws", note


CHECKS = [
    everything_is_answered, unmarked_subscribers_keep_up, everything_works_again, groups_are_whole_again, majorities_resume,
    nobody_is_left_guessing, no_promises_without_thaws,
]  # fmt: skip

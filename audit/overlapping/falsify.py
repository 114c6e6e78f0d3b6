"""Shows that the checks can fail: a sound record of a real run is falsified in one way after another."""

import json
from itertools import pairwise

import safety
from history import History

from . import answers, progress
from .answers import asked
from .judge import load


def doctor(path):
    """Each falsification must add a violation to the check that it is aimed at."""

    def final(h):
        return next(a for e in h.final.values() if (a := e["m"]["audit"])["ledger"]["items"] and a["ledger"]["avatars"])

    def mailbox(h):
        peeks = [q.reply["m"].get("glimpse") for q in asked(h, "peek") if q.reply and q.sent["i"] > h.notes["final"][0]["i"]]
        return next(f["received"] for scene in peeks if scene for f in scene["friends"] if f["received"])

    def ack(h):
        return next(r.reply["m"]["outcome"]["saved"] for a in h.actions.values() if a.events for r in a.answered("saved"))

    def last_scene(h):
        return next(e["m"]["scene"] for e in reversed(h.scenes) if e["m"]["type"] == "look" and e["m"]["scene"]["version"] > 50)

    def glimpse(h):
        return next(q.reply["m"]["glimpse"] for q in asked(h, "peek") if q.reply and "glimpse" in q.reply["m"] and "cell" in q.sent["m"])

    def add(h, kind, **fields):
        h.entries.append({"t": h.entries[-1]["t"], "k": kind, **fields})

    def plateau(h, **fields):
        add(h, "plateau", **{"running": ["a"], "silent": [], "must": [], "why": "", "cells": 1, "replicas": {}, "advice": {}, "held": {}, **fields})

    def expel_all(h):
        h.entries.insert(0, {"t": 0, "k": "expelled", "peers": sorted(h.players)})
        add(h, "expelled_over")

    def empty_backup(h):
        add(h, "backup"), add(h, "backup_over")
        add(h, "refounded", is_whole=True, avatars=[], items=[], written=[], unread=[], new_items=[])

    def lose_items(h):
        for entry in h.final.values():
            ledger = entry["m"]["audit"]["ledger"]
            ledger["items"] = [pair for pair in ledger["items"] if pair[0]["kind"] != "brick" and pair[1] != "ground"]

    def double_item(h):
        items = final(h)["ledger"]["items"]
        items.append([{**items[0][0], "id": "0.999999"}, items[0][1]])

    def starve(h):
        for entry, _, _ in h.sightings:
            entry["m"]["events"] = []

    def same_version(h):
        for request in [r for a in h.actions.values() for r in a.answered("saved")][:50]:
            request.reply["m"]["outcome"]["saved"].update(cell=0, version=1)

    def swap_actions(h):
        first, second = next((a, b) for a, b in pairwise(h.actions.values()) if a.sent["c"] == b.sent["c"] and is_plain(a) and is_plain(b))
        one, other = first.requests[0].reply["m"], second.requests[0].reply["m"]
        one["outcome"], other["outcome"] = other["outcome"], one["outcome"]

    is_plain = lambda action: action.requests[0].outcome[0] == "saved"
    stuck = {"0": {"a": {"role": "follower", "voters": ["a"]}}}
    nameless = {"stops_play": True, "needed": 0, "absent": [], "thaw": None, "cause": "unknown", "cells": [0]}
    lies = [
        (safety.saved_means_saved, "an acknowledgment names another version", lambda h: ack(h).update(version=10**9)),
        (safety.logbooks_hold_what_was_written, "the open pages are lost", lambda h: [e["m"]["audit"]["ledger"].update(open_page="") for e in h.final.values()]),
        (safety.one_history, "one client sees another event", lambda h: next(e for _, c, e in h.sightings if e is not h.events[c, e["version"]][2]).update(tick=-1)),
        (safety.never_backward, "a look is old", lambda h: last_scene(h).update(version=1)),
        (safety.views_are_sums_of_events, "sculpted ground is lost", lambda h: [e["m"]["audit"]["view"].update(terrain=[]) for e in h.final.values()]),
        (safety.views_are_sums_of_events, "homesteads are lost", lambda h: [e["m"]["audit"]["view"].update(homestead=None) for e in h.final.values()]),
        (safety.avatars_are_in_one_place, "an avatar is there twice", lambda h: final(h)["ledger"]["avatars"].extend(final(h)["ledger"]["avatars"])),
        (safety.actions_keep_their_order, "two actions change places", swap_actions),
        (answers.versions_are_given_once, "actions share a version", same_version),
        (progress.unmarked_subscribers_keep_up, "subscribers get no events", starve),
        (safety.items_are_conserved, "an item is there twice", lambda h: final(h)["ledger"]["items"].append(final(h)["ledger"]["items"][0])),
        (safety.items_are_conserved, "items are lost", lose_items),
        (safety.items_are_conserved, "one item is lost", lambda h: final(h)["ledger"]["items"].pop()),
        (safety.items_are_conserved, "one item is doubled under a new id", double_item),
        (answers.players_have_what_the_ledgers_say, "a satchel is not in its ledger", lambda h: [e["m"]["audit"]["ledger"].update(items=[]) for e in h.final.values()]),
        (answers.letters_arrive_once, "a letter is there twice", lambda h: mailbox(h).append(mailbox(h)[0])),
        (answers.letters_arrive_once, "letters are lost", lambda h: [mailbox(h).clear() for _ in range(5)]),
        (answers.peeks_are_history, "a peek is unmarked", lambda h: glimpse(h).update(stale=None)),
        (progress.everything_works_again, "a cell stays silent", lambda h: h.notes["recovery"][0].update(works=None)),
        (progress.groups_are_whole_again, "a group stays short", lambda h: h.notes["recovery"][0].update(whole=None)),
        (progress.majorities_resume, "a majority is silent", lambda h: plateau(h, silent=[0], replicas=stuck)),
        (progress.nobody_is_left_guessing, "a player is told nothing", lambda h: plateau(h, held={"a": None})),
        (progress.nobody_is_left_guessing, "a player is told no name", lambda h: plateau(h, held={"a": None}, advice={"a": [nameless]})),
        (answers.no_alarms_and_one_coordinator, "an epoch has two coordinators", lambda h: add(h, "survey", coordinators=[(0, 0, "a"), (0, 0, "b")], thaws={})),
        (answers.the_expelled_do_not_play, "the expelled play", expel_all),
        (answers.backups_hold_the_world, "a backup is empty", empty_backup),
    ]  # fmt: skip
    text, missed = json.dumps(load(path)), 0
    for function, what, falsify in lies:
        h = History(json.loads(text))
        before = len(list(function(h)))
        falsify(h)
        after = len(list(function(History(h.entries))))
        missed += after <= before
        print(f"{function.__name__:36} {what:42} {before} violations, then {after}: {'caught' if after > before else 'MISSED'}", flush=True)
    print(f"{missed} of {len(lies)} falsifications were missed")
    return 1 if missed else 0

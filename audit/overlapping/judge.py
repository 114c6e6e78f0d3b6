"""Which checks a record of overlapping faults is held to."""

from collections import Counter

import check
import chunks
import limits
import record
import safety
import service
from history import History

from . import answers, orders, progress, visitors

SEAL = 100  # A log ends in a mark of under so many bytes, which is never synced.
# A twin here plays behind a partition, where no login can fence it.
CHECKS = [
    *(c for c in safety.CHECKS if c is not safety.a_login_fences_the_old),
    chunks.chunks_are_what_was_stored, service.recent_retries_get_their_outcome, service.subscriptions_are_marked_stale,
    service.stale_marks_are_lifted, service.hopeless_crossings_are_refused, service.recovers, limits.things_are_as_described,
    *answers.CHECKS, *progress.CHECKS, orders.orders_only_advance, visitors.visitors_go_on,
]  # fmt: skip
# Every check must examine something. These need to only if one of their scenes was played.
OCCASIONS = {
    **dict.fromkeys(("no_majority_no_writes", "subscriptions_are_marked_stale", "hopeless_crossings_are_refused"), {"frozen_harbour"}),
    "nobody_is_left_guessing": {"frozen_harbour"},
    "majorities_resume": {"late_removal", "volley", "last_one_returns", "mass_goodbye", "killed_in_goodbye", "blackouts"},
    "things_are_as_described": {"invite_race", "expel", "founders_disk", "patches"},
    "the_expelled_do_not_play": {"expel"},
    "backups_hold_the_world": {"backup", "backups_in_motion", "stopped_folders"},
    "backups_are_one_cut": set(),  # Only a backup that exits 0 is held to it.
    "orders_only_advance": {"patches"},
    "visitors_go_on": {"doors_die", "doors_pause", "doors_are_cut_off"},
    "refused_retries_stay_refused": set(),  # A peer may answer every retry that it cannot decide with `unknown`.
}


def unexamined(h):
    """The names of the checks that should have had something to judge, and had nothing."""
    played = {note["name"] for note in h.notes["fault"]}
    names = [c.__name__ for c in CHECKS if not (c is progress.no_promises_without_thaws and progress.has_thaws(h))]
    return [name for name in names if not h.examined[name] and (name not in OCCASIONS or OCCASIONS[name] & played)]


def load(path):
    entries = record.load(path)
    for entry in entries:
        if entry["k"] == "got" and entry["m"]["type"] == "peek":  # Not a scene of the player's own cell.
            entry["m"]["glimpse"] = entry["m"].pop("scene")
    return entries


def judge(path):
    h = History(load(path))
    saved = Counter(a.name for a in h.actions.values() if a.happened)
    thaws = {(cell, t["custodian"]) for note in h.notes["survey"] for cell, t in note["thaws"].items()}
    print(f"\nSaved: {dict(saved)}\n{len(thaws)} cells were seen with promises; disks: {dict(Counter(n['what'] for n in h.notes['disk']))}")
    signals, cuts = Counter(n["signal"] for n in h.notes["signal"]), [n["lost"] for n in h.notes["power_cut"]]
    print(f"Signals: {dict(signals)}; {len(cuts)} power cuts, of which {sum(lost > SEAL for lost in cuts)} lost a commit under way")
    print(f"Refusals: {dict(Counter(r.outcome[1]['why'] for a in h.actions.values() for r in a.answered('refused')))}")
    print(f"Spoiled, with the voters of its smallest group: {[(n['peer'], n['voters']) for n in h.notes['spoiled']]}")
    code = check.judge(h, CHECKS)
    for name in (idle := unexamined(h)):
        print(f"COULD NOT BE DONE: {name} examined nothing")
    return code or (2 if idle else 0)

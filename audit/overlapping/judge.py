"""Which checks a record of overlapping faults is held to."""

from collections import Counter

import check
import chunks
import limits
import record
import safety
import service
from history import History

from . import answers, progress

# `items_exist_once` takes the place of `items_are_conserved`. A twin here plays behind a partition, where no login can fence it.
CHECKS = [
    *(c for c in safety.CHECKS if c not in (safety.items_are_conserved, safety.a_login_fences_the_old)),
    chunks.chunks_are_what_was_stored, service.recent_retries_get_their_outcome, service.subscriptions_are_marked_stale,
    service.stale_marks_are_lifted, service.hopeless_crossings_are_refused, service.recovers, limits.things_are_as_described,
    *answers.CHECKS, *progress.CHECKS,
]  # fmt: skip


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
    return check.judge(h, CHECKS)

#!/usr/bin/env python3
"""Checks a record against the promises: `python3 audit/check.py RECORD`. Exits with 1 on a violation."""

import sys

sys.dont_write_bytecode = True

import json
import re
from collections import Counter

import chunks
import limits
import record
import safety
import service
from history import History
from rulings import Excused

CHECKS = safety.CHECKS + chunks.CHECKS + service.CHECKS + limits.CHECKS
SHOWN = 3


def brief(entry):
    """An entry on one line. Its number is its line in the record."""
    rest = entry.get("m") or {k: v for k, v in entry.items() if k not in ("t", "k", "i")}
    text = re.sub(r"\b([0-9a-f]{8})[0-9a-f]{56}\b", r"\1", json.dumps(rest, separators=(",", ":")))
    who = f"{entry['peer']}/{entry['c']} " if "m" in entry else ""
    return f"line {entry['i'] + 1}, {entry['t']:.3f} s: {who}{entry['k']} {text[:260]}"


def report(path):
    return judge(History(record.load(path)))


def judge(h, checks=None):
    outcomes = Counter(r.outcome[0] or "cut off" for a in h.actions.values() for r in a.requests)
    retries = sum(len(a.requests) - 1 for a in h.actions.values())
    print(f"\n{len(h.actions)} actions and {retries} retries: {dict(outcomes)}")
    print(f"{len(h.events)} events, {len(h.scenes)} scenes, {len(h.connections)} connections, {len(h.notes['fault'])} faults")
    print(f"The machine stalled for {h.entries[-1]['t'] - h.elapsed(0, h.entries[-1]['t']):.1f} s of {h.entries[-1]['t']:.0f} s\n")
    total = 0
    for check in checks or CHECKS:
        found = list(check(h))
        violations = [violation for violation in found if not isinstance(violation[0], Excused)]
        total += len(violations)
        examined = h.examined[check.__name__]
        verdict = f"{len(violations)} VIOLATED" if violations else "held" if examined else "not exercised"
        print(f"{check.__name__:34} {examined:7} examined  {verdict}")
        for ruling, count in Counter(what.ruling for what, *_ in found if isinstance(what, Excused)).items():
            print(f"  {count} excused by the ruling that {ruling}")
        for what, *evidence in violations[:SHOWN]:
            print(f"  * {what[:600]} (during or after: {h.fault_at(evidence[-1])})")
            for entry in evidence[:8]:
                print(f"      {brief(entry)}")
    for line in limits.measured(h):
        print(line)
    for note in h.notes["not_checked"]:
        print(f"NOT CHECKED: {note['what']}")
    print(f"\n{total} violations")
    return 1 if total else 0


if __name__ == "__main__":
    if len(sys.argv) != 2:
        print(__doc__, file=sys.stderr)
        sys.exit(2)
    sys.exit(report(sys.argv[1]))

#!/usr/bin/env python3
"""Merges the records that `machine.py` left on many machines, lists the power cuts in them, and checks every promise.

Exits with 1 on a violation. Only the order of two machines' entries rests on their clocks, and only one check on that
order: that a view holds what was acknowledged before it was asked for. So each outcome is placed `--skew` later.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import itertools
import statistics
from collections import defaultdict
from pathlib import Path

import check
import record
from history import History
from player import HOT_CELLS
from safety import answers

ONE_CUT_S = 2  # Machines whose records end this close together lost power in one cut.


def merge(runs, skew):
    """One record from many. Connections and tags are renumbered, and a run that just ends gains a `power_cut`."""
    began = min(run[0]["t"] for run in runs)
    numbers, placed = defaultdict(itertools.count(1).__next__), []
    for n, run in enumerate(runs):
        kinds, last = {entry["k"] for entry in run}, run[-1]["t"]
        unclosed = {e["c"] for e in run if e["k"] == "open"} - {e["c"] for e in run if e["k"] == "close"}
        ending = [{"t": last, "k": "close", "c": c} for c in unclosed]
        if "start" in kinds and not kinds & {"stopped", "died"}:
            ending.append({"t": last, "k": "power_cut", "peer": run[0]["peer"]})
        for entry in run + ending:
            m, entry["t"] = entry.get("m", {}), round(entry["t"] - began, 4)
            if "c" in entry:
                entry["c"] = numbers[n, "c", entry["c"]]
            if m.get("tag") is not None:
                m["tag"] = numbers[n, "tag", m["tag"]]
            placed.append((entry["t"] + skew * (m.get("type") == "outcome"), entry))
    entries = [entry for _, entry in sorted(placed, key=lambda pair: pair[0])]
    repeats = [id(entry) for entry in entries if entry["k"] == "last_retries"][1:]
    return [entry for entry in entries if id(entry) not in repeats]


def missing(h):
    """The acknowledged actions that their cell ends before, or in whose place anybody ever saw another event."""
    seen = defaultdict(list)
    for _, cell, event in h.sightings:
        seen[cell, event["version"]].append(event)
    ends = {cell: entry["m"]["audit"]["version"] for cell, entry in h.final.items()}
    for action in h.actions.values():
        places = {(r.outcome[1]["cell"], r.outcome[1]["version"]) for r in action.answered("saved")}
        if any(ends.get(cell, 0) < version or not all(answers(e, action) for e in seen[cell, version]) for cell, version in places):
            yield action


def cuts(h):
    groups = []
    for note in h.notes["power_cut"]:
        if not groups or note["t"] - groups[-1][-1]["t"] > ONE_CUT_S:
            groups.append([])
        groups[-1].append(note)
    return groups


def describe_cuts(h):
    """A line for each. A player has resumed when it is told `saved` of an action that it first sent after the cut."""
    saves = defaultdict(list)
    for action in h.actions.values():
        for request in action.answered("saved")[:1]:
            saves[action.sent["peer"]].append((action.sent["t"], request.reply["t"]))
    statuses = [e for e in h.entries if e["k"] == "got" and e["m"]["type"] == "status"]

    def resumed(since):
        waits = [min((got for sent, got in saves[peer] if sent > t), default=float("inf")) - t for peer, t in since.items()]
        return f"{statistics.median(waits):.1f}/{max(waits):.1f}" if waits else "-"

    print("Seconds to resume are median/worst: the others' from the cut, the victims' from their own restart.")
    print("   at s  machines  within s  busy cells led  ack ms  saved in last s  down s  unconfirmed     others    victims")
    for cut in cuts(h):
        first, last, victims = cut[0]["t"], cut[-1]["t"], {note["peer"] for note in cut}
        back = {v: next((n["t"] for n in h.notes["start"] if n["peer"] == v and n["t"] > last), last) for v in victims}
        others = dict.fromkeys(set(saves) - victims, last)
        before = {e["peer"]: e for e in statuses if e["t"] <= last and e["peer"] in victims}
        after = {e["peer"]: e for e in reversed(statuses) if e["t"] > last and e["peer"] in victims}
        led = sum(c["role"] == "coordinator" and c["cell"] < HOT_CELLS for e in before.values() for c in e["m"]["status"]["hosted"])
        unconfirmed = sum(c["role"] == "unconfirmed" for e in after.values() for c in e["m"]["status"]["hosted"])
        took = [got - sent for each in saves.values() for sent, got in each if first - 1 < got <= first]
        print(
            f"{first:7.1f} {len(victims):9} {last - first:9.2f} {led:15} {statistics.median(took or [0]) * 1000:7.0f} {len(took):16}"
            f" {max(back.values()) - last:7.1f} {unconfirmed:12} {resumed(others):>10} {resumed(back):>10}"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="searched, with its subfolders, for records")
    parser.add_argument("--skew", type=float, default=0.1, help="the most that two clocks differ by (default 0.1 s)")
    options = parser.parse_args()
    runs = [run for path in sorted(options.folder.rglob("*.jsonl.gz")) if (run := record.load_lasting(path))]
    if not runs:
        parser.error(f"there are no records under {options.folder}")
    h = History(merge(runs, options.skew))
    describe_cuts(h)
    saved, lost = sum(bool(a.answered("saved")) for a in h.actions.values()), len(list(missing(h)))
    print(f"\n{len(cuts(h))} cuts, in which {len(h.notes['power_cut'])} machines lost power")
    print(f"{saved} actions were acknowledged, and {lost} of them are missing")
    return max(check.judge(h), bool(lost), not saved)


if __name__ == "__main__":
    sys.exit(main())

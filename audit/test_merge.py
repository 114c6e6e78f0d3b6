#!/usr/bin/env python3
"""Records survive their writer's death, and merging them neither hides a lost action nor blames a clock."""

import sys

sys.dont_write_bytecode = True

import tempfile
import unittest
from pathlib import Path

import record
from history import History
from merge import cuts, merge, missing


def run(peer, *entries):
    """A run of one connection. Every machine numbers its connections and tags from 1."""
    head = [{"t": entries[0][0], "k": "start", "peer": peer}, {"t": entries[0][0], "k": "open", "c": 1, "peer": peer}]
    return head + [{"t": t, "k": kind, "c": 1, "m": m} for t, kind, m in entries]


def saves(t, action_id, version):
    outcome = {"type": "outcome", "id": action_id, "outcome": {"saved": {"cell": 0, "version": version}}}
    return (t, "sent", {"type": "act", "id": action_id, "action": {"say": {"text": "hi"}}}), (t + 0.01, "got", outcome)


def sees(t, action_id, version):
    event = {"version": version, "action": action_id, "event": {"said": {"who": 0, "text": "hi"}}}
    return t, "got", {"type": "events", "cell": 0, "events": [event]}


def reads_back(t, version):
    asked = (t, "sent", {"type": "audit", "tag": 1, "cell": 0})
    told = (t, "got", {"type": "audit", "tag": 1, "audit": {"cell": 0, "version": version}})
    return [{"t": t, "k": "final", "cells": 1}] + run("reader", asked, told)[1:]


def lost(*runs):
    return [action.id for action in missing(History(merge(runs, 0.1)))]


class Merging(unittest.TestCase):
    def test_a_record_that_was_never_closed_keeps_every_whole_entry(self):
        with tempfile.TemporaryDirectory() as folder:
            path = Path(folder) / "record.jsonl.gz"
            recorder = record.LastingRecorder(path)
            recorder.note("start")
            recorder.message("got", 1, "{}")
            whole = path.read_bytes()
            recorder.note("torn", text=str(list(range(99))))
            torn = path.read_bytes()[: len(whole) + 40]
            recorder.close()
            for data in (whole, torn):
                path.write_bytes(data)
                self.assertEqual([entry["k"] for entry in record.load_lasting(path)], ["start", "got"])

    def test_an_action_that_the_cell_ends_before_is_missing(self):
        self.assertEqual(lost(run("m0", *saves(1, 7, 1), *saves(2, 8, 2)), reads_back(9, 1)), [8])

    def test_an_action_whose_version_went_to_another_is_missing(self):
        self.assertEqual(lost(run("m0", *saves(1, 7, 1), sees(2, 7, 1)), run("m1", sees(5, 8, 1)), reads_back(9, 1)), [7])

    def test_an_outcome_is_placed_after_whatever_may_have_come_first(self):
        look = (1.05, "sent", {"type": "look", "tag": 1})
        entries = merge([run("m0", *saves(1, 7, 1)), run("m1", look)], 0.1)
        self.assertEqual([entry["m"]["type"] for entry in entries if "m" in entry], ["act", "look", "outcome"])

    def test_runs_that_end_together_are_one_cut(self):
        h = History(merge([run("m0", sees(1, 7, 1)), run("m1", sees(1.2, 7, 1)), run("m0", sees(9, 7, 1))], 0.1))
        self.assertEqual([len(cut) for cut in cuts(h)], [2, 1])
        self.assertEqual(len(h.closed), 3)


if __name__ == "__main__":
    unittest.main()

"""One lost or doubled item is found, however many actions went unseen or ended `unknown`."""

import sys

sys.dont_write_bytecode = True

import unittest
from typing import Any

from history import History
from items import FULL_GROUND, Entry, items_are_conserved
from player import encode, marker

GATHER_WOOD, GATHER_ANY, CRAFT = {"gather": {"node": 0}}, {"gather": {"node": None}}, {"craft": {"kind": "plank"}}


def item(serial: int, kind: str = "driftwood") -> Entry:
    return {"id": f"0.{serial}", "kind": kind}


class Record:
    """One player in a world of one cell. It begins with three pieces of driftwood, gathered in plain sight."""

    def __init__(self) -> None:
        self.entries: list[Entry] = [{"k": "open", "c": 1, "peer": "a"}]
        self.actions = 0
        self.logbook = b""
        for serial in range(3):
            self.act(GATHER_WOOD, event={"gathered": {"item": item(serial)}})

    def add(self, kind: str, **m: Any) -> None:
        self.entries.append({"k": kind, "c": 1, "m": m})

    def act(self, action: Entry, outcome: str = "saved", event: Entry | None = None) -> None:
        self.actions += 1
        self.add("sent", type="act", id=self.actions, action=action)
        if event:
            events = [{"version": self.actions, "action": self.actions, "event": event}]
            self.add("got", type="events", cell=0, events=events)
        saved = {"saved": {"cell": 0, "version": self.actions}}
        self.add("got", type="outcome", id=self.actions, outcome=saved if outcome == "saved" else outcome)

    def verdict(self, held: list[Entry], serial: int) -> str:
        """What the check says if the cell ends so."""
        view = {"nodes": [{"kind": "driftwood"}], "ground": [{"item": each} for each in held], "serial": serial}
        ledger = {"items": [[each, "ground"] for each in held], "pages": [], "open_page": encode(self.logbook)}
        audit = {"cell": 0, "version": self.actions, "view": view, "ledger": ledger}
        end: list[Entry] = [
            {"k": "final", "cells": 1},
            {"k": "sent", "c": 1, "m": {"type": "audit", "tag": 1}},
            {"k": "got", "c": 1, "m": {"type": "audit", "tag": 1, "audit": audit}},
        ]
        h = History([dict(entry) for entry in self.entries + end])
        violations = [violation[0] for violation in items_are_conserved(h)]
        return "\n".join(violations + [note["what"] for note in h.notes["not_checked"]])


WOOD = [item(0), item(1), item(2)]


class Items(unittest.TestCase):
    def assert_exact(self, record: Record, held: list[Entry], serial: int) -> None:
        self.assertEqual(record.verdict(held, serial), "")
        for each in held:
            self.assertIn("1 vanished", record.verdict([other for other in held if other != each], serial))
            self.assertIn("1 too many", record.verdict([*held, item(99, each["kind"])], serial))
            self.assertIn("2 times", record.verdict([*held, each], serial))

    def test_a_saved_gather_that_nobody_saw_made_one_item(self) -> None:
        for gather in (GATHER_WOOD, GATHER_ANY):
            record = Record()
            record.act(gather)
            self.assert_exact(record, [*WOOD, item(3)], 4)

    def test_an_unseen_craft_of_unseen_items_excuses_no_other(self) -> None:
        record = Record()
        for action in (GATHER_WOOD, GATHER_ANY, CRAFT):
            record.act(action)
        self.assert_exact(record, [*WOOD, item(5, "plank")], 6)

    def test_an_item_may_not_come_back_as_another_kind(self) -> None:
        record = Record()
        record.act(GATHER_WOOD)
        self.assertIn("as many vanished", record.verdict([*WOOD, item(3, "floatstone")], 4))

    def test_an_unknown_action_is_settled_by_its_event(self) -> None:
        record = Record()
        record.act(CRAFT, "unknown", {"craft_begun": {"item": item(3, "plank"), "used": WOOD[:2]}})
        self.assert_exact(record, [WOOD[2], item(3, "plank")], 4)

    def test_an_unknown_action_is_settled_by_the_cells_serial_number(self) -> None:
        for action, after in ((GATHER_WOOD, [*WOOD, item(3)]), (CRAFT, [WOOD[2], item(3, "plank")])):
            record = Record()
            record.act(action, "unknown")
            self.assert_exact(record, WOOD, 3)
            self.assert_exact(record, after, 4)

    def test_an_unknown_build_is_settled_by_its_inscription(self) -> None:
        record = Record()
        record.act(CRAFT)
        record.act(GATHER_WOOD)
        record.act({"build": {"design": "chest"}}, "unknown")
        self.assert_exact(record, [WOOD[2], item(3, "plank"), item(4)], 5)
        record.logbook = marker(record.actions)
        self.assert_exact(record, [item(4)], 6)

    def test_a_cell_that_has_made_more_or_less_than_was_saved_is_caught(self) -> None:
        for serial in (2, 4):
            self.assertIn("more or fewer", Record().verdict(WOOD, serial))

    def test_an_unseen_drop_blows_an_item_away_only_on_full_ground(self) -> None:
        for drops in (FULL_GROUND, FULL_GROUND + 2):
            record = Record()
            for serial in range(len(WOOD), drops):
                record.act(GATHER_WOOD, event={"gathered": {"item": item(serial)}})
            for serial in range(drops):
                record.act({"drop": {"item": item(serial)["id"]}})
            self.assert_exact(record, [item(serial) for serial in range(drops)][-FULL_GROUND:], drops)

    def test_a_total_that_stays_open_is_reported(self) -> None:
        record = Record()
        record.act(GATHER_WOOD, "unknown")
        record.act({"offer": {}}, "unknown")
        self.assertIn("2 totals open", record.verdict(WOOD, 4))


if __name__ == "__main__":
    unittest.main()

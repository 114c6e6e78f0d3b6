"""An action that overtakes an earlier one is found, in one cell and across a border."""

import sys

sys.dont_write_bytecode = True

import unittest
from typing import Any

from history import History
from order import actions_keep_their_order

Entry = dict[str, Any]
SAY, SAIL = {"say": {"text": "hi"}}, {"sail": {"cell": 1}}
RESTART = {"k": "start", "peer": "a"}


def act(number: int, action: Entry, place: tuple[int, int] | None) -> list[Entry]:
    outcome = {"saved": {"cell": place[0], "version": place[1]}} if place else "unknown"
    return [
        {"k": "sent", "c": 1, "m": {"type": "act", "id": number, "action": action}},
        {"k": "got", "c": 1, "m": {"type": "outcome", "id": number, "outcome": outcome}},
    ]


def violations(*entries: Entry) -> int:
    return len(list(actions_keep_their_order(History([{"k": "open", "c": 1, "peer": "a"}, *map(dict, entries)]))))


class Order(unittest.TestCase):
    def test_versions_rise_in_one_cell(self) -> None:
        self.assertEqual(violations(*act(1, SAY, (0, 5)), *act(2, SAY, (0, 6))), 0)
        self.assertEqual(violations(*act(1, SAY, (0, 6)), *act(2, SAY, (0, 5))), 1)

    def test_no_action_waits_until_a_later_crossing_is_over(self) -> None:
        self.assertEqual(violations(*act(1, SAY, (0, 5)), *act(2, SAIL, (0, 6)), *act(3, SAY, (1, 2))), 0)
        self.assertEqual(violations(*act(1, SAY, (1, 2)), *act(2, SAIL, (0, 6))), 1)

    def test_a_retry_keeps_its_place_unless_the_peer_has_restarted(self) -> None:
        before, retry = [*act(1, SAY, None), *act(2, SAY, (0, 5))], act(1, SAY, (0, 6))
        self.assertEqual(violations(*before, *retry), 1)
        self.assertEqual(violations(*before, RESTART, *retry), 0)


if __name__ == "__main__":
    unittest.main()

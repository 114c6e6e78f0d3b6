"""Every check passes an honest record, and fails it once doctored: `python3 audit/test_check.py`."""

import sys

sys.dont_write_bytecode = True

import contextlib
import copy
import io
import json
import tempfile
import unittest
from pathlib import Path

import check
from blake3 import blake3
from history import History
from player import encode, marker
from record import Recorder

WOOD, STONE, PLANK = ({"id": f"0.{n}", "kind": kind} for n, kind in enumerate(("driftwood", "floatstone", "plank")))
MURAL = {"hash": blake3(b"\0\1\2"), "len": 3}


class Story:
    """An honest record. A (on p1) works in cell 0 and sails to 1, while B (on p2) watches. Cell 1 then freezes for a
    while, B logs in again on p3, and a peer says goodbye. Entries that a test doctors have names."""

    def __init__(self):
        self.entries, self.named, self.t = [], {}, 0
        self.versions, self.chat, self.mural = {0: 0, 1: 0}, [], None
        self.slots = {0: ["A", "B"], 1: []}
        self.carried, self.last = {"A": [], "B": []}, {"A": 0, "B": 0}
        self.watchers, self.tag = {0: [1, 2], 1: []}, 0

        self.connect(1, "p1", "A")
        self.connect(2, "p2", "B")
        self.note("knock", what="a wrong token", want=401, got=401)
        self.note("settled")
        self.note("calm")
        self.act(1, 1, {"gather": {"node": 0}}, {"gathered": {"who": 0, "node": 0, "item": WOOD}})
        self.act(1, 2, {"gather": {"node": 1}}, {"gathered": {"who": 0, "node": 1, "item": STONE}})
        self.t += 1
        self.note("calm_over")
        self.act(1, 3, {"craft": {"kind": "plank"}}, {"craft_begun": {"who": 0, "item": PLANK, "used": [WOOD]}})
        self.act(1, 4, {"write": {"data": encode(marker(4))}}, {"wrote": {"who": 0, "len": 11, "sealed": None}})
        self.act(1, 5, {"paint": {"data": "AAEC"}}, {"painted": {"who": 0, "mural": MURAL}})
        self.act(1, 6, {"say": {"text": "hi"}}, {"said": {"who": 0, "text": "hi"}})
        self.carried["A"], self.chat, self.mural = [STONE, PLANK], ["hi"], MURAL
        self.ask(1, "look", "look", scene=self.scene(0, "A"))
        journey = {"slot": 0, "player": "A", "items": ["0.1", "0.2"]}
        self.act(1, 7, {"sail": {"cell": 1}}, {"departed": {**journey, "to": 1}})
        self.slots, self.watchers = {0: [None, "B"], 1: ["A"]}, {0: [2], 1: [1]}
        self.got(1, "landing", type="view", scene=self.scene(1, "A"))
        self.event(1, None, {"arrived": {**journey, "from": 0}}, "arrival")

        self.note("fault", name="kill_majority")
        self.ask(2, "look", "blank look", scene={**self.scene(0, "B"), "stale": "out_of_touch", "mural": ""})
        self.send(2, type="read", tag=0, cell=0, hash=MURAL["hash"])
        self.got(2, "failed read", type="error", tag=0, message="nobody has it")
        self.ask(2, "read", "second read", {"hash": MURAL["hash"]}, data="AAEC")
        self.note("outage", sides=[["p1", "p2"]], groups={"0": ["p1", "p2", "x"], "1": ["p1", "x", "y"]}, notice_s=0)
        self.t += 1
        self.got(1, "marked", type="stale", cell=1, why="no_majority")
        self.ask(1, "look", "stale look", scene={**self.scene(1, "A"), "stale": "no_majority"})
        self.answer(1, 8, {"write": {"data": encode(marker(8))}}, "unknown")
        self.answer(1, 8, {"write": {"data": encode(marker(8))}}, {"refused": {"why": "no_majority"}}, "retry 8")
        self.answer(2, 9, {"sail": {"cell": 1}}, {"refused": {"why": "destination_unavailable"}})
        self.t += 8
        self.note("outage_over")
        self.note("healed", peers=list("ABCDEFGHI"))
        self.got(1, "lifted", type="stale", cell=1, why=None)

        self.note("twin", old="p2", new="p3")
        self.connect(3, "p3", "B")
        self.note("resuming", cell=0, why="the owner vouched")
        self.act(3, 10, {"walk": {"to": 1}}, {"walked": {"who": 1, "to": 1}}, player="B")
        self.note("resuming_over")
        self.answer(2, 11, {"walk": {"to": 2}}, {"refused": {"why": "playing_elsewhere"}})
        self.note("twin_over")
        self.note("goodbye", peer="x", key="X")
        self.t += 2
        hosted = {"cell": 0, "role": "coordinator", "epoch": 1, "coordinator": "A", "voters": ["A", "B"]}
        self.ask(1, "status", "status", status={"hosted": [hosted]})
        self.note("goodbye_over")

        self.note("dwindle", cells=[0])
        self.ask(1, "status", "small group", status={"hosted": [{**hosted, "voters": list("ABCDE")}]})
        self.note("dwindle_over")
        self.note("disk_limit", peer="p1", bytes=100)
        self.note("folders", sizes={"p1": 10, "p2": 10})
        self.note("folders", sizes={"p1": 100, "p2": 200})
        self.note("bystander", peer="p1", cell=1)
        self.answer(1, 12, {"say": {"text": "one"}}, {"saved": {"cell": 1, "version": 2}})
        self.answer(3, 13, {"write": {"data": encode(marker(13) + bytes(3000))}}, {"refused": {"why": "overloaded"}})
        self.answer(1, 14, {"say": {"text": "two"}}, {"saved": {"cell": 1, "version": 3}})
        self.versions[1] = 3
        self.note("disk_limit_over")
        self.note("upload_limit", peer="p1", bits_per_s=800)
        self.t += 2
        self.note("uploaded", peer="p1", bytes=300)
        self.note("upload_limit_over")
        self.note("tried", peer="p1", what="saying 241 bytes", want="against_rules", got="against_rules")

        self.note("last_retries")
        self.answer(1, 6, {"say": {"text": "hi"}}, {"saved": {"cell": 0, "version": 6}}, "retry 6")
        self.note("final", cells=2)
        self.ask(2, "status", "last word", status={"hosted": []})
        for cell, player, page in ((0, "B", marker(4)), (1, "A", b"")):
            items = [[item, {"avatar": {"player": player}}] for item in self.carried[player]]
            ledger = {"avatars": [player], "items": items, "pages": [], "open_page": encode(page)}
            state = {"cell": cell, "version": self.versions[cell], "view": self.scene(cell, player)["view"]}
            self.ask(1, "audit", f"audit {cell}", audit={**state, "ledger": ledger, "outbound": []})
        self.ask(1, "read", "read", {"hash": MURAL["hash"]}, data="AAEC")

    def add(self, name, entry):
        self.t += 0.001
        self.entries.append({"t": self.t, **copy.deepcopy(entry)})
        self.named[name] = self.entries[-1]

    def note(self, kind, **fields):
        self.add(kind, {"k": kind, **fields})

    def got(self, c, name, **m):
        self.add(name, {"k": "got", "c": c, "m": m})

    def send(self, c, **m):
        self.add(None, {"k": "sent", "c": c, "m": m})

    def scene(self, cell, player):
        avatars = [key and {"player": key, "offer": None} for key in self.slots[cell]]
        chat, mural = (self.chat, self.mural) if cell == 0 else ([], None)
        view = {"avatars": avatars, "ground": [], "buildings": [], "chat": [{"text": t} for t in chat], "pages": [], "homestead": None, "terrain": []}
        return {
            "cell": cell, "epoch": 1, "version": self.versions[cell], "stale": None, "coordinator": "A",
            "view": {**view, "mural": mural, "nodes": [], "serial": 3 if cell == 0 else 0}, "mural": "AAEC" if mural else "",
            "satchel": {"items": self.carried[player], "crafts": []}, "last_action": self.last[player],
        }  # fmt: skip

    def connect(self, c, peer, player):
        self.note("open", c=c, peer=peer, url=peer)
        self.send(c, type="subscribe")
        self.got(c, f"hello {c}", type="hello", player=player)
        self.got(c, f"view {c}", type="view", scene=self.scene(0, player))

    def ask(self, c, kind, name, fields=None, **reply):
        self.tag += 1
        self.send(c, type=kind, tag=self.tag, **fields or {})
        self.got(c, name, type=kind, tag=self.tag, **reply)

    def event(self, cell, action, event, name):
        self.versions[cell] += 1
        events = [{"version": self.versions[cell], "action": action, "event": event}]
        for c in self.watchers[cell]:
            self.got(c, f"{name} on {c}", type="events", cell=cell, events=events)

    def act(self, c, number, action, event, player="A"):
        self.send(c, type="act", id=number, action=action)
        self.event(0, number, event, f"event {number}")
        self.got(c, f"outcome {number}", type="outcome", id=number, outcome={"saved": {"cell": 0, "version": self.versions[0]}})
        self.last[player] = number

    def answer(self, c, number, action, outcome, name=None):
        self.send(c, type="act", id=number, action=action)
        self.got(c, name or f"outcome {number}", type="outcome", id=number, outcome=outcome)

    def set(self, name, path, value):
        """Replaces what is at a dotted path in the named entry's message."""
        target = self.named[name].get("m", self.named[name])
        *steps, last = (int(step) if step.isdigit() else step for step in path.split("."))
        for step in steps:
            target = target[step]
        target[last] = value

    def remove(self, name):
        self.entries.remove(self.named[name])

    def delay(self, name, seconds):
        for entry in self.entries[self.entries.index(self.named[name]) :]:
            entry["t"] += seconds

    def found(self, name):
        (function,) = (f for f in check.CHECKS if f.__name__ == name)
        return [violation[0] for violation in function(History(copy.deepcopy(self.entries)))]


def saved(cell, version):
    return {"saved": {"cell": cell, "version": version}}


HELD = [[STONE, "ground"], [PLANK, "ground"]]

# What is wrong: the check that must notice, words of its complaint, and the doctoring.
DOCTORED = {
    "an_ack_whose_version_went_to_another_event": ("saved_means_saved", "another event", "set", "outcome 6", "outcome", saved(0, 5)),
    "an_ack_beyond_the_final_state": ("saved_means_saved", "ends earlier", "set", "audit 0", "audit.version", 3),
    "a_lost_write": ("logbooks_hold_what_was_written", "missing", "set", "audit 0", "audit.ledger.open_page", ""),
    "a_doubled_write": ("logbooks_hold_what_was_written", "[0, 1]", "set", "audit 1", "audit.ledger.open_page", encode(marker(4))),
    "an_unreadable_chunk": ("logbooks_hold_what_was_written", "could not be read", "set", "audit 0", "audit.ledger.pages", [{"hash": "cd"}]),
    "a_refused_retry_that_wrote": ("logbooks_hold_what_was_written", "action 8", "set", "audit 1", "audit.ledger.open_page", encode(marker(8))),
    "a_corrupt_chunk": ("chunks_are_what_was_stored", "other bytes", "set", "read", "data", "AAED"),
    "an_empty_read": ("chunks_are_what_was_stored", "other bytes", "set", "read", "data", ""),
    "a_corrupt_mural": ("chunks_are_what_was_stored", "other bytes", "set", "look", "scene.mural", "AAED"),
    "a_paint_under_another_hash": ("chunks_are_what_was_stored", "other bytes", "set", "event 5 on 1", "events.0.event.painted.mural.hash", "cd"),
    "a_mural_from_nowhere": ("chunks_are_what_was_stored", "does not name", "set", "view 1", "scene.mural", "AAEC"),
    "blank_murals_in_current_scenes": ("empty_murals_are_rare", "1 of 2", "set", "look", "scene.mural", ""),
    "a_blank_mural_that_cannot_be_read": ("empty_murals_can_be_read", "never got", "remove", "second read"),
    "a_fork": ("one_history", "is both", "set", "event 6 on 2", "events.0.event.said.text", "ho"),
    "an_event_rolled_back": ("one_history", "ends earlier", "set", "audit 1", "audit.version", 0),
    "two_coordinators": ("one_history", "two coordinators", "set", "look", "scene.coordinator", "B"),
    "a_view_without_an_event": ("views_are_sums_of_events", "shows chat", "set", "look", "scene.view.chat", []),
    "a_satchel_without_an_item": ("views_are_sums_of_events", "shows satchel", "set", "look", "scene.satchel.items", [STONE]),
    "an_event_of_another_player": ("views_are_sums_of_events", "another player", "set", "event 6 on 1", "events.0.event.said.who", 1),
    "a_gap": ("no_gaps", "follows", "remove", "event 4 on 2"),
    "a_stale_look_that_goes_backward": ("never_backward", "1@0 after 1@1", "set", "stale look", "scene.version", 0),
    "an_old_unmarked_view": ("unmarked_views_are_fresh", "version 6, below 7", "set", "view 3", "scene.version", 6),
    "an_avatar_without_its_last_action": ("unmarked_views_are_fresh", "last_action", "set", "look", "scene.last_action", 5),
    "a_retry_applied_again": ("outcomes_are_true", "each of", "set", "retry 6", "outcome", saved(1, 2)),
    "a_refusal_that_saved": ("outcomes_are_true", "denied", "set", "outcome 2", "outcome", {"refused": {"why": "overloaded"}}),
    "a_breach_that_saved": ("outcomes_are_true", "denied", "set", "retry 6", "outcome", {"against_rules": {"why": "gone"}}),
    "an_invented_event": ("outcomes_are_true", "nobody sent", "set", "event 6 on 1", "events.0.action", 99),
    "a_second_outcome": ("outcomes_are_true", "second", "set", "outcome 2", "id", 1),
    "a_refused_retry_of_a_saved_action": ("refused_retries_stay_refused", "refused", "set", "retry 6", "outcome", {"refused": {"why": "no_majority"}}),
    "a_duplicated_item": ("items_are_conserved", "also elsewhere", "set", "audit 0", "audit.ledger.items", HELD[:1]),
    "a_used_item_that_is_back": ("items_are_conserved", "used up", "set", "audit 0", "audit.ledger.items", [[WOOD, "ground"]]),
    "a_vanished_item": ("items_are_conserved", "vanished", "set", "audit 1", "audit.ledger.items", HELD[:1]),
    "an_item_from_nowhere": ("items_are_conserved", "from nowhere", "set", "audit 0", "audit.ledger.items", [[{"id": "9.9", "kind": "ember"}, "ground"]]),
    "two_avatars": ("avatars_are_in_one_place", "[0, 1]", "set", "audit 0", "audit.ledger.avatars", ["A", "B"]),
    "no_avatar": ("avatars_are_in_one_place", "[]", "set", "audit 1", "audit.ledger.avatars", []),
    "a_stuck_crossing": ("avatars_are_in_one_place", "never finished", "set", "audit 0", "audit.outbound", [{"player": "A"}]),
    "items_lost_on_the_way": ("avatars_are_in_one_place", "without a departure", "set", "arrival on 1", "events.0.event.arrived.items", []),
    "a_minority_write": ("no_majority_no_writes", "saved action 8", "set", "retry 8", "outcome", saved(1, 2)),
    "an_unmarked_view_of_a_frozen_cell": ("no_majority_no_writes", "unmarked", "set", "stale look", "scene.stale", None),
    "an_old_login_that_plays_on": ("a_login_fences_the_old", "after p3", "set", "outcome 11", "outcome", saved(0, 9)),
    "a_late_event": ("seen_promptly", "to be seen", "delay", "event 1 on 2", 0.31),
    "a_late_outcome": ("everything_is_answered", "an answer after", "delay", "outcome 3", 16),
    "a_forgotten_outcome": ("recent_retries_get_their_outcome", "unknown", "set", "retry 6", "outcome", "unknown"),
    "a_subscription_never_marked": ("subscriptions_are_marked_stale", "unmarked", "remove", "marked"),
    "a_subscription_marked_late": ("subscriptions_are_marked_stale", "5.5 s", "delay", "marked", 4.5),
    "a_slow_refusal": ("hopeless_crossings_are_refused", "not refused", "delay", "outcome 9", 5.1),
    "a_departure_into_a_frozen_cell": ("hopeless_crossings_are_refused", "not refused", "set", "outcome 9", "outcome", saved(0, 8)),
    "a_seat_kept_after_a_goodbye": ("goodbyes_hand_over", "still has", "set", "status", "status.hosted.0.voters", ["A", "X"]),
    "a_cell_that_never_answers": ("recovers", "[1]", "remove", "audit 1"),
    "a_world_that_stays_down": ("recovers", "did not recover", "add", None, {"k": "stuck", "why": "p1 has saved nothing"}),
    "a_crash": ("recovers", "by itself", "add", None, {"k": "died", "peer": "p1", "code": 101}),
    "a_group_of_four": ("groups_keep_five", "4 voters", "set", "small group", "status.hosted.0.voters", list("ABCD")),
    "a_mark_that_stays": ("stale_marks_are_lifted", "p1 is still", "remove", "lifted"),
    "a_word_that_wakes_nothing": ("bare_majorities_resume", "saved nothing", "set", "outcome 10", "outcome", "unknown"),
    "a_save_in_another_cell_than_the_one_that_waits": ("bare_majorities_resume", "cell 1", "set", "resuming", "cell", 1),
    "a_folder_over_its_limit": ("folders_keep_their_limit", "101 bytes", "set", "folders", "sizes.p1", 101),
    "a_short_action_that_waits_at_full_hosts": ("short_actions_pass_full_hosts", "after 2.1 s", "delay", "outcome 14", 2.1),
    "a_short_action_refused_at_full_hosts": ("short_actions_pass_full_hosts", "overloaded", "set", "outcome 14", "outcome", {"refused": {"why": "overloaded"}}),
    "a_bystander_who_never_gets_a_word_in": ("short_actions_pass_full_hosts", "no line", "set", "bystander", "cell", 0),
    "an_upload_over_its_limit": ("uploads_keep_their_limit", "p1 sent", "set", "uploaded", "bytes", 301),
    "an_overtaken_action": ("actions_keep_their_order", "took effect before", "set", "outcome 14", "outcome.saved.version", 1),
    "a_cap_that_is_not_kept": ("things_are_as_described", "241", "set", "tried", "got", "saved"),
    "an_open_door": ("the_door_is_as_described", "wrong token", "set", "knock", "got", 101),
    "a_changed_token": ("the_door_is_as_described", "changed", "add", None, {"k": "open", "c": 9, "peer": "p1", "url": "other"}),
}  # fmt: skip


class Checks(unittest.TestCase):
    def test_an_honest_record_passes_and_exercises_every_check(self):
        history = History(Story().entries)
        for function in check.CHECKS:
            self.assertEqual([violation[0] for violation in function(history)], [])
            self.assertTrue(history.examined[function.__name__], function.__name__)

    def test_every_check_has_a_doctored_record(self):
        self.assertEqual({case[0] for case in DOCTORED.values()}, {function.__name__ for function in check.CHECKS})

    def test_a_stall_of_the_machine_excuses_only_its_own_length(self):
        for stall, late in ((0.3, False), (0.1, True)):
            story = Story()
            began = story.named["event 1 on 2"]["t"]
            story.delay("event 1 on 2", 0.5)
            story.entries.insert(0, {"k": "stall", "since": began, "t": began + stall})
            self.assertEqual(bool(story.found("seen_promptly")), late)

    def test_a_scene_that_names_no_coordinator_is_no_rival_and_hides_none(self):
        story = Story()
        story.set("view 1", "scene.coordinator", None)
        self.assertEqual(story.found("one_history"), [])
        story.set("look", "scene.coordinator", "B")
        self.assertIn("two coordinators", "".join(story.found("one_history")))

    def test_only_a_writing_that_was_under_way_excuses_a_wait_at_full_hosts(self):
        line, writing, refusal = {"say": {"text": "x"}}, {"write": {"data": encode(bytes(3000))}}, {"refused": {"why": "overloaded"}}
        for before, outcome, complaints in ((saved(0, 1), saved(0, 2), 0), (saved(0, 1), "unknown", 0), (saved(0, 1), refusal, 1), (refusal, saved(0, 2), 1)):
            story = Story()
            story.note("bystander", peer="p3", cell=0)
            story.answer(3, 20, line, saved(0, 1))
            story.answer(1, 21, writing, before)
            story.send(1, type="act", id=22, action=writing)
            story.send(3, type="act", id=23, action=line)
            story.t += 9
            story.got(1, None, type="outcome", id=22, outcome=outcome)
            story.got(3, None, type="outcome", id=23, outcome=saved(0, 3))
            story.note("disk_limit_over")
            self.assertEqual(len(story.found("short_actions_pass_full_hosts")), complaints)

    def test_only_in_a_small_world_and_only_for_a_moment_may_a_group_of_five_shed_a_dead_voter(self):
        cases = (9, ["ACDE"], 0), (9, ["ABCD"], 1), (10, ["ACDE"], 1), (9, ["ACDE", "ACDE"], 1), (9, ["ACDE", "ACD", "AC"], 2), (9, ["ACD", "ACDE"], 2)
        for running, groups, complaints in cases:
            story = Story()
            story.note("healed", peers=list(range(running)))
            story.note("dwindle", cells=[0])
            for voters in ["ABCDE", *groups]:
                hosted = {"cell": 0, "role": "coordinator", "epoch": 1, "coordinator": "A", "voters": list(voters)}
                story.ask(1, "status", None, status={"hosted": [hosted]})
                if len(voters) == 5:
                    story.note("ended", peer="p2")
            story.note("dwindle_over")
            self.assertEqual(len(story.found("groups_keep_five")), complaints)

    def test_what_could_not_be_checked_is_said(self):
        story = Story()
        story.note("not_checked", what="the page's policy")
        with contextlib.redirect_stdout(io.StringIO()) as output:
            check.judge(History(story.entries))
        self.assertIn("NOT CHECKED: the page's policy", output.getvalue())

    def test_the_hash_is_blake3(self):
        for length, begins in ((0, "af1349b9f5f9a1a6"), (1, "2d3adedff11b61f1"), (1025, "d00278ae47eb27b3"), (2049, "5f4d72f40d7a5f82")):
            self.assertEqual(blake3(bytes(n % 251 for n in range(length)))[:16], begins)

    def test_one_blank_mural_in_a_hundred_is_allowed_but_none_without_faults(self):
        for whole, calm, complaints in ((97, False, 0), (96, False, 1), (97, True, 1)):
            story = Story()
            for _ in range(whole):
                story.ask(2, "look", None, scene=story.scene(0, "B"))
            if calm:
                story.note("calm")
            story.ask(2, "look", None, scene={**story.scene(0, "B"), "mural": ""})
            story.note("calm_over")
            self.assertEqual(len(story.found("empty_murals_are_rare")), complaints)

    def test_a_current_scenes_blank_mural_may_fail_to_be_read_only_under_a_fault(self):
        story = Story()
        story.set("blank look", "scene.stale", None)
        self.assertEqual(story.found("empty_murals_can_be_read"), [])
        story.remove("fault")
        self.assertIn("without any fault", "".join(story.found("empty_murals_can_be_read")))

    def test_a_blank_mural_need_not_be_readable_once_it_is_painted_over(self):
        for version, complaints in ((4, 0), (5, 1)):
            story = Story()
            story.remove("second read")
            story.set("blank look", "scene.version", version)
            self.assertEqual(len(story.found("empty_murals_can_be_read")), complaints)

    def test_an_arrival_is_a_birth_only_once_and_only_up_to_the_first_scene(self):
        for arrivals, first_scene, complaints in ((1, 9, 0), (1, 8, 1), (2, 10, 1)):
            story = Story()
            story.set("view 2", "scene.version", first_scene)
            for _ in range(arrivals):
                story.event(0, None, {"arrived": {"slot": 0, "player": "B", "from": 1, "items": []}}, "birth")
            self.assertEqual(len(story.found("avatars_are_in_one_place")), complaints)

    def test_a_saved_record_is_checked_again_with_its_evidence(self):
        for doctor, code in ((False, 0), (True, 1)):
            story = Story()
            if doctor:
                story.remove("event 4 on 2")
            with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()) as output:
                recorder = Recorder(Path(folder) / "record")
                recorder.file.writelines(json.dumps(entry) + "\n" for entry in story.entries)
                recorder.close()
                self.assertEqual(check.report(Path(folder) / "record"), code)
            self.assertEqual("0@5 follows (0, 3)" in output.getvalue(), doctor)


def catches(name, words, doctoring, *arguments):
    def test(self):
        story = Story()
        getattr(story, doctoring)(*arguments)
        self.assertIn(words, "\n".join(story.found(name)))

    return test


for what, case in DOCTORED.items():
    setattr(Checks, f"test_catches_{what}", catches(*case))

if __name__ == "__main__":
    unittest.main()

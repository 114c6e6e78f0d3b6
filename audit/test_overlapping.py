"""What the rulings excuse and what they do not, and the checks that `overlap.py --doctor` does not falsify."""

import sys

sys.dont_write_bytecode = True

import unittest
from collections import Counter

import rulings
from history import History
from overlapping import answers, judge, orders, progress
from trials.clients import miscounted


def history(*entries):
    return History([{"t": 0, **entry} for entry in entries])


def questions(kind, *replies):
    """Each is asked for after the last was answered."""
    entries = [{"k": "open", "c": 1, "peer": "a"}]
    for tag, reply in enumerate(replies):
        entries += [{"k": "sent", "c": 1, "m": {"type": kind, "tag": tag}}, {"k": "got", "c": 1, "m": {"type": kind, "tag": tag, **reply}}]
    return history(*entries)


def verdicts(roles, has_thaws=False, silent=(1,), custodian=None, earlier=()):
    """For each complaint about silent cell 1, of five voters of whom those with `roles` run: its ruling, or None."""
    hosts = {name: {"role": role, "voters": list("abcde")} for name, role in zip("abcde", roles)}
    advice = {"a": [{"cells": [1], "thaw": custodian is not None and {"custodian": custodian}}]}
    plateau = {"k": "plateau", "cells": 2, "silent": silent, "must": [], "why": "", "replicas": {"1": hosts}, "advice": advice}
    return [getattr(what, "ruling", None) for what, _ in progress.majorities_resume(history({"k": "run", "thaws": has_thaws}, *earlier, plateau))]


class Rulings(unittest.TestCase):
    def test_a_majority_may_not_be_silent_but_a_minority_may(self):
        self.assertEqual(verdicts(["follower"] * 3), [None])
        self.assertEqual(verdicts(["follower"] * 2), [])

    def test_only_a_silent_custodian_in_a_world_with_thaws_excuses_a_majority(self):
        self.assertEqual(verdicts(["follower"] * 3, True, (0, 1), custodian=0), [rulings.THAWS])
        self.assertEqual(verdicts(["follower"] * 3, False, (0, 1), custodian=0), [None])
        self.assertEqual(verdicts(["follower"] * 3, True, (1,), custodian=0), [None])

    def test_so_does_one_that_was_named_earlier_in_the_same_outage(self):
        named, other = ({"k": "survey", "thaws": {cell: {"custodian": 0}}} for cell in "12")
        for earlier, silent, ruling in (
            ([named], (0, 1), rulings.THAWS), ([named], (1,), None), ([other], (0, 1), None), ([named, {"k": "settled"}], (0, 1), None),
            ([named, {"k": "survey", "thaws": {}, "coordinators": [[1, 7, "a"]]}], (0, 1), None),
            ([named, {"k": "plateau", "cells": 2, "silent": [], "replicas": {}}], (0, 1), None),
        ):
            self.assertEqual(verdicts(["follower"] * 3, True, silent, earlier=[dict(note) for note in earlier]), [ruling])

    def test_a_reboot_excuses_only_a_bare_majority(self):
        reboots = [{"k": "disk", "peer": name, "what": "marks lost"} for name in "cd"]
        self.assertEqual(verdicts(["follower", "follower", "unconfirmed"], earlier=reboots), [rulings.REBOOT])
        self.assertEqual(verdicts(["follower", "follower", "unconfirmed", "unconfirmed"], earlier=reboots), [None])

    def test_a_peers_own_doubt_is_no_reboot(self):
        of_c, of_e = ({"k": "disk", "peer": name, "what": "marks lost"} for name in "ce")
        for earlier in ([], [of_e], [of_c, {"k": "settled"}]):
            self.assertEqual(verdicts(["follower", "follower", "unconfirmed"], earlier=earlier), [None])


class Checks(unittest.TestCase):
    def test_promises_need_a_world_with_thaws(self):
        for has_thaws in (False, True):
            h = history({"k": "run", "thaws": has_thaws}, {"k": "survey", "thaws": {"1": {"custodian": 0}}})
            self.assertEqual(len(list(progress.no_promises_without_thaws(h))), 0 if has_thaws else 1)

    def test_a_peek_that_goes_backward_is_caught(self):
        for versions, complaints in (((1, 1, 2), 0), ((1, 3, 2), 1)):
            h = questions("peek", *({"glimpse": {"cell": 0, "version": version}} for version in versions))
            self.assertEqual(len(list(answers.peeks_never_go_backward(h))), complaints)

    def test_an_epoch_that_falls_is_caught(self):
        for epochs, complaints in (((1, 1, 2), 0), ((1, 3, 2), 1)):
            h = questions("look", *({"scene": {"cell": 0, "epoch": epoch, "stale": None}} for epoch in epochs))
            self.assertEqual(len(list(answers.epochs_only_rise(h))), complaints)

    def test_a_check_that_examined_nothing_fails_the_run_unless_its_scene_was_left_out(self):
        h = history({"k": "fault", "name": "expel"})
        h.examined.update(["one_history"])
        idle = set(judge.unexamined(h))
        self.assertLessEqual({"saved_means_saved", "the_expelled_do_not_play"}, idle)
        self.assertFalse({"one_history", "backups_hold_the_world"} & idle)

    def test_a_patch_that_goes_back_or_was_never_ordered_is_caught(self):
        for numbers, complaints in (((1, 1, 2), 0), ((1, 2, 1), 1), ((1, 2, 3), 1)):
            views = ({"rules": 18, "catalog": f"Audit patch {number}."} for number in numbers)
            h = questions("look", *({"scene": {"cell": 0, "version": version, "view": view}} for version, view in enumerate(views)))
            h.notes["patch"] = [{"number": 1}, {"number": 2}]
            self.assertEqual(len(list(orders.orders_only_advance(h))), complaints)

    def test_a_writing_is_there_as_often_as_it_was_saved_or_may_have_been(self):
        told = {"<x>": Counter(saved=2, unknown=1, refused=4)}
        self.assertEqual([len(list(miscounted(told, "<x>" * times))) for times in (1, 2, 3, 4)], [1, 0, 0, 1])


if __name__ == "__main__":
    unittest.main()

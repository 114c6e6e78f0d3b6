# 1510. A player stays stopped after a thief's made-up rules are called off

**Found by** a developer (a model), in a story for [1325](bug-1321-1325-takeover-undoes-orders.md).

**How it showed.** The rules in force were this program's again, and each action was still refused as `too_old`.

**Cause.** `player/too_old.rs` logs the player out for the rest of the run.

**Open.** Nothing is lost, and a restart ends it. No fix was tried: the player must tell this from a cell whose later rules it has seen before their order.

**Expected to fail:** `takeovers::a_player_whom_made_up_rules_have_stopped_plays_on_once_they_are_called_off`.

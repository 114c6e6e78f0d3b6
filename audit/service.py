"""Checks that answers came, and in time. They have the form of those in safety.py.

Time in which the machine itself stalled is taken off every measurement.
"""

from history import CROSSINGS
from mirror import split
from safety import frozen

SEEN_S = 0.3
OUTCOME_S = 15  # "About ten seconds"; `driftmoor act --help` puts a number on it.
STALE_S = 5
REFUSAL_S = 5
REMEMBERED = 40
FEWEST_VOTERS = 5
GROUP_SIZE = 9
OWN_CROSSING_S = 2  # docs/SCENARIOS.md does not time what a player does this soon after setting out.


def seen_promptly(h):
    """Without faults, everybody who was watching when an action was sent has its event within 300 ms."""
    watching, last_crossing, timed = None, {}, set()
    for begin, end in h.spans("calm"):
        for action in h.actions.values():
            sent = action.sent
            if action.name in CROSSINGS:
                last_crossing[sent["peer"]] = sent["t"]
            elif begin["i"] < sent["i"] and sent["t"] + SEEN_S < end["t"]:
                if sent["t"] - last_crossing.get(sent["peer"], -OWN_CROSSING_S) >= OWN_CROSSING_S:
                    timed.add(action.id)
    for entries in h.connections.values():
        for entry in entries:
            if entry["m"]["type"] in ("view", "resumed"):
                watching = entry
            for event in entry["m"].get("events", ()):
                if event.get("action") in timed and watching and watching["i"] < (sent := h.actions[event["action"]].sent)["i"]:
                    h.examined["seen_promptly"] += 1
                    if (took := h.elapsed(sent["t"], entry["t"])) > SEEN_S:
                        yield f"action {event['action']} took {took * 1000:.0f} ms to be seen", sent, entry


def everything_is_answered(h):
    """Every action and question is answered in time, unless its connection ended or its peer was paused."""
    pauses = [n for n in h.notes["signal"] if n["signal"] in ("SIGSTOP", "SIGCONT")]
    for request in [r for a in h.actions.values() for r in a.requests] + list(h.questions.values()):
        h.examined["everything_is_answered"] += 1
        sent = request.sent
        end = request.reply or h.closed.get(sent["c"]) or h.entries[-1]
        if end["t"] - sent["t"] > OUTCOME_S:
            since = max([sent["t"]] + [n["t"] for n in pauses if n["peer"] == sent["peer"] and n["i"] < end["i"]])
            if (took := h.elapsed(since, end["t"])) > OUTCOME_S:
                yield f"{'an' if request.reply else 'no'} answer after {took:.1f} s", sent, end


def recent_retries_get_their_outcome(h):
    """In a healed world, a retry of one of the player's last 40 actions gets what the action got."""
    for note in h.notes["last_retries"]:
        by_player = {}
        for action in h.actions.values():
            by_player.setdefault(action.sent["player"], []).append(action)
        for action in (a for actions in by_player.values() for a in actions[-REMEMBERED:]):
            first = min(action.answered("saved") + action.answered("against_rules"), key=lambda r: r.sent["i"], default=None)
            for request in action.requests:
                if first and request.reply and request.sent["i"] > max(note["i"], first.sent["i"]):
                    h.examined["recent_retries_get_their_outcome"] += 1
                    if request.outcome != first.outcome:
                        yield f"a retry of recent action {action.id} got {request.outcome}", first.reply, request.reply


def unmarked_stretches(h):
    """(cell, from, to) for each stretch in which a subscriber believed that it was up to date."""
    for number, entries in h.connections.items():
        cell = since = None
        for entry in entries:
            m = entry["m"]
            if m["type"] == "view":
                now = None if m["scene"]["stale"] else m["scene"]["cell"]
            elif m["type"] in ("resumed", "stale"):
                now = None if m.get("why") else m["cell"]
            elif m["type"] == "waiting":
                now = None
            else:
                continue
            if now != cell:
                if cell is not None:
                    yield cell, since, entry
                cell, since = now, entry
        if cell is not None:
            yield cell, since, h.closed.get(number) or h.entries[-1]


def subscriptions_are_marked_stale(h):
    """A subscriber to a cell that has lost its majority is told within five seconds."""
    for cell, since, until in unmarked_stretches(h):
        for begin, end in h.spans("outage"):
            if since["i"] < end["i"] and begin["i"] < until["i"] and frozen(begin, since["peer"], cell):
                h.examined["subscriptions_are_marked_stale"] += 1
                took = h.elapsed(max(since["t"], begin["t"] + begin["notice_s"]), min(until["t"], end["t"]))
                if took > STALE_S:
                    yield f"frozen cell {cell} stayed unmarked for {took:.1f} s", begin, since, until


def stale_marks_are_lifted(h):
    """In the healed world, every player who is still there is shown a cell as current again."""
    stretches = list(unmarked_stretches(h))
    for begin, end in zip(h.notes["last_retries"], h.notes["final"]):
        current = {since["peer"] for _, since, until in stretches if begin["i"] < until["i"]}
        for number, entries in h.connections.items():
            subscribed = any(e["m"]["type"] == "subscribe" and e["i"] < begin["i"] for e in entries)
            if subscribed and not h.notes["stuck"] and end["i"] < h.closed.get(number, h.entries[-1])["i"]:
                h.examined["stale_marks_are_lifted"] += 1
                if entries[0]["peer"] not in current:
                    told = [e for e in entries if e["m"]["type"] in ("view", "stale", "waiting")]
                    yield f"{entries[0]['peer']} is still shown no current cell", *told[-1:], end


def hopeless_crossings_are_refused(h):
    """Sailing from a working cell to a frozen one is refused within five seconds."""
    stretches = list(unmarked_stretches(h))
    for begin, end in h.spans("outage"):
        for action in h.actions.values():
            sent, request = action.sent, action.requests[0]
            if action.name != "sail" or not begin["t"] + begin["notice_s"] < sent["t"] < end["t"] - REFUSAL_S:
                continue
            until = request.reply or h.closed.get(sent["c"]) or end
            until = min(until, end, key=lambda e: e["i"])
            # Only a player who stayed, up to date, in one working cell, and had no other crossing to wait for.
            steady = any(
                a["c"] == sent["c"] and a["i"] < sent["i"] and until["i"] <= b["i"] and not frozen(begin, sent["peer"], cell)
                for cell, a, b in stretches
            )
            busy = any(
                other is not action and other.name in CROSSINGS and r.sent["peer"] == sent["peer"]
                and r.sent["i"] < sent["i"] < (r.reply or h.closed.get(r.sent["c"]) or end)["i"]
                for other in h.actions.values() for r in other.requests
            )  # fmt: skip
            if frozen(begin, sent["peer"], action.fields["cell"]) and steady and not busy:
                h.examined["hopeless_crossings_are_refused"] += 1
                took = h.elapsed(sent["t"], until["t"])
                if took > REFUSAL_S or (until is request.reply and split(until["m"]["outcome"])[0] in ("saved", "unknown")):
                    yield f"sailing to a frozen cell was not refused in time ({took:.1f} s)", begin, sent, request.reply or until


def goodbyes_hand_over(h):
    """Two seconds after a goodbye, every cell has a coordinator that does not count the leaver as a voter."""
    for begin, end in h.spans("goodbye"):
        replies = [q.reply for q in h.questions.values() if q.reply and "status" in q.reply["m"] and begin["i"] < q.sent["i"] < end["i"]]
        if h.elapsed(begin["t"], end["t"]) < 2:
            continue
        hosted = [(reply, cell) for reply in replies for cell in reply["m"]["status"]["hosted"]]
        led = {cell["cell"] for _, cell in hosted if cell["role"] == "coordinator"}
        for reply, cell in hosted:
            h.examined["goodbyes_hand_over"] += 1
            if begin["key"] in cell["voters"] and (cell["role"] == "coordinator" or cell["cell"] not in led):
                yield f"{begin['peer']} still has its seat in cell {cell['cell']}: {cell}", begin, reply


def groups_keep_five(h):
    """While peers only crash, no group that was whole shrinks below five voters, or below the peers that still run.

    With under nine running the world is small, and there a dead voter loses its vote before the next is recruited. No other may.
    """
    for begin, end in h.spans("dwindle"):
        before, last = [len(note["peers"]) for note in h.notes["healed"] if note["i"] < begin["i"]], {}
        replies = [q.reply for q in h.questions.values() if q.reply and "status" in q.reply["m"]]
        for reply in sorted((it for it in replies if begin["i"] < it["i"] < end["i"]), key=lambda it: it["i"]):
            ended = [h.players.get(note.get("peer")) for note in h.notes["ended"] if begin["i"] < note["i"] < reply["i"]]
            running = before[-1] - len(ended) if before else GROUP_SIZE
            for cell in reply["m"]["status"]["hosted"]:
                if cell["role"] == "coordinator" and cell["cell"] in begin["cells"]:
                    voters, earlier = set(cell["voters"]), last.get(cell["cell"])
                    h.examined["groups_keep_five"] += len(voters) <= FEWEST_VOTERS
                    had_enough = earlier and len(earlier) >= min(FEWEST_VOTERS, running + 1)
                    sheds_only_the_dead = running < GROUP_SIZE and had_enough and earlier - voters <= set(ended)
                    if len(voters) < min(FEWEST_VOTERS, running) and not sheds_only_the_dead:
                        yield f"cell {cell['cell']} is down to {len(voters)} voters", begin, reply
                    last[cell["cell"]] = voters


def recovers(h):
    """After each fault every player plays again and every group is whole. No peer ends unasked. Every cell can be audited."""
    h.examined["recovers"] += len(h.notes["healed"])
    for note in h.notes["stuck"]:
        yield f"the world did not recover: {note['why']}", note
    for note in h.notes["died"]:
        yield f"{note['peer']} exited by itself with {note['code']}", note
    for note in h.notes["final"]:
        if silent := sorted(set(range(note["cells"])) - set(h.final)):
            yield f"cells {silent} could not be audited", note
    if not h.notes["final"]:
        yield "the record ends before the final audit", h.entries[-1]


def the_door_is_as_described(h):
    """Tokens, hosts and origins; the same address and key after a restart; hello first; nonsense is survived."""
    for note in h.notes["knock"]:
        h.examined["the_door_is_as_described"] += 1
        if note["got"] != note["want"]:
            yield f"{note['what']}: {note['got']}, not {note['want']}", note
    urls = {}
    for note in sorted(h.notes["open"] + h.notes["disk"], key=lambda n: n["i"]):
        if note["k"] == "disk":
            if note["what"].startswith(("wiped", "old backup")):
                urls.pop(note["peer"], None)
        elif (first := urls.setdefault(note["peer"], note))["url"] != note["url"]:
            yield "the API's address changed", first, note
    for entries in h.connections.values():
        got = [entry for entry in entries if entry["k"] == "got"]
        if got and (got[0]["m"]["type"] != "hello" or got[0]["m"]["player"] != got[0]["player"]):
            yield "the peer did not begin with hello and its own key", got[0]
        for entry in entries:
            if entry["m"]["type"] == "nonsense" and h.closed.get(entry["c"], h.entries[-1])["t"] > entry["t"] + 1:
                if not any(e["m"]["type"] == "error" and e["m"]["tag"] is None for e in got):
                    yield "nonsense got no error", entry


CHECKS = [
    seen_promptly, everything_is_answered, recent_retries_get_their_outcome, subscriptions_are_marked_stale,
    stale_marks_are_lifted, hopeless_crossings_are_refused, goodbyes_hand_over, groups_keep_five, recovers,
    the_door_is_as_described,
]  # fmt: skip

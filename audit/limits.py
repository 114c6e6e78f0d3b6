"""Checks of what owners.py and door.py try. They have the form of those in safety.py."""

BURST_S = 1  # The documents give --max-upload no window. The audit allows this much of the rate on top, once.
NEAR = 0.5  # A folder that never held this share of its limit did not put it to the test.
SHORT_WAIT_S = 2  # The documents give no number. This is the audit's: time for a handover, or for an election.
LONG = 1000  # Nor do they say how many bytes are long. The players write about 15, 115, 3,000 or 16,000.
OVERLOADED = ("refused", {"why": "overloaded"})


def bare_majorities_resume(h):
    """A cell saves again, with the rest of its voters still down, once a majority that may vote is back."""
    for begin, end in h.spans("resuming"):
        h.examined["bare_majorities_resume"] += 1
        saves = [r for a in h.actions.values() if begin["i"] < a.sent["i"] for r in a.answered("saved")]
        if not any(r.reply["i"] < end["i"] and r.outcome[1]["cell"] == begin["cell"] for r in saves):
            yield f"cell {begin['cell']} saved nothing in {end['t'] - begin['t']:.0f} s, although {begin['why']}", begin, end


def folders_keep_their_limit(h):
    """A folder that began within --max-disk stays within it."""
    for limit in h.notes["disk_limit"]:
        end = next((n for n in h.notes["disk_limit_over"] if n["i"] > limit["i"]), h.entries[-1])
        samples = [(n["sizes"][limit["peer"]], n) for n in h.notes["folders"] if limit["i"] < n["i"] < end["i"]]
        if samples and samples[0][0] <= limit["bytes"]:
            size, note = max(samples, key=lambda sample: sample[0])
            h.examined["folders_keep_their_limit"] += size >= NEAR * limit["bytes"]
            if size > limit["bytes"]:
                yield f"{limit['peer']}'s folder took {size} bytes, with a limit of {limit['bytes']}", limit, note


def long_writings(h, begin, end):
    """Each try at a writing or a mural in a flood, if it is long."""
    actions = [a for a in h.actions.values() if a.name in ("write", "paint") and len(a.fields["data"]) * 3 // 4 >= LONG]
    return [r for a in actions for r in a.requests if begin["i"] < r.sent["i"] < end["i"]]


def bystanders_lines(h, begin, end):
    """(request, its end, its wait), from when the restarted peers have saved the bystander's first line in that cell."""
    lines = [a.requests[0] for a in h.actions.values() if a.name == "say" and a.sent["peer"] == begin["peer"] and a.sent["i"] > begin["i"]]
    first = min((r.reply["i"] for r in lines if r.outcome[1].get("cell") == begin["cell"]), default=end["i"])
    for request in lines:
        if first < request.sent["i"] < end["i"]:
            until = min(request.reply or h.closed.get(request.sent["c"]) or end, end, key=lambda e: e["i"])
            yield request, until, h.elapsed(request.sent["t"], until["t"])


def under_way(writings, lines, cell):
    """(from, to) of each writing that may hold the cell up: not refused, and sent while the last word was not `overloaded`.

    One that got no outcome, or `unknown`, is over once a line that was sent after that has been saved.
    """
    words = [r for r in writings if r.outcome == OVERLOADED or (r.outcome[1].get("cell") == cell and not r.sent["m"].get("retry"))]
    words.sort(key=lambda r: r.reply["i"])
    for writing in writings:
        last = next((r for r in reversed(words) if r.reply["i"] < writing.sent["i"]), None)
        if writing.outcome[0] == "refused" or (last and last.outcome == OVERLOADED):
            continue
        ends = [writing.reply]
        if writing.outcome[0] in (None, "unknown"):
            ends = [r.reply for r, _, _ in lines if r.outcome[0] == "saved" and r.sent["i"] > (writing.reply or writing.sent)["i"]]
        yield writing.sent["t"], min((entry["t"] for entry in ends), default=float("inf"))


def short_actions_pass_full_hosts(h):
    """A cell at its hosts' --max-disk refuses long writings, and waits only for one that was already under way."""
    for begin, end in zip(h.notes["bystander"], h.notes["disk_limit_over"]):
        writings, lines = long_writings(h, begin, end), list(bystanders_lines(h, begin, end))
        excuses = list(under_way(writings, lines, begin["cell"]))
        if not lines:
            yield f"{begin['peer']} got no line saved in cell {begin['cell']}", begin, end
        if any(r.outcome == OVERLOADED for r in writings):
            h.examined["short_actions_pass_full_hosts"] += len(lines)
        for request, until, took in lines:
            if took > SHORT_WAIT_S or (until is request.reply and request.outcome[0] in ("refused", "unknown")):
                # One writing must have been under way for the whole wait, but for what any action is allowed at either end.
                since, to = request.sent["t"] + SHORT_WAIT_S, until["t"] - SHORT_WAIT_S
                if request.outcome == OVERLOADED or not any(a < min(since, until["t"]) and b > max(to, request.sent["t"]) for a, b in excuses):
                    yield f"a short action got {request.outcome} after {took:.1f} s, not for a writing under way", request.sent, until


def measured(h):
    """What is worth knowing whether or not the documents allow it."""
    for begin, end in zip(h.notes["bystander"], h.notes["disk_limit_over"]):
        lines = list(bystanders_lines(h, begin, end))
        waits = [(took, until["t"] - r.sent["t"]) for r, until, took in lines] or [(0, 0)]
        saves = sorted(until["t"] for r, until, _ in lines if r.outcome[0] == "saved") + [end["t"]]
        gap = max((b - a for a, b in zip(saves, saves[1:])), default=0)
        refused = sum(r.outcome == OVERLOADED for r in long_writings(h, begin, end))
        yield (
            f"At --max-disk {refused} long writings were refused as overloaded. The longest wait of {len(waits)} short actions was "
            f"{max(net for net, _ in waits):.2f} s, or {max(whole for _, whole in waits):.2f} s with the machine's stalls. "
            f"None was saved for {gap:.1f} s on end."
        )
    for note in h.notes["half"]:
        yield f"The four who were left of cell {note['cell']} {'went on' if note['went_on'] else 'waited for a fifth'}."


def uploads_keep_their_limit(h):
    """From its start on, a peer sends no more than --max-upload. A proxy that lags can only count less."""
    for begin, end in h.spans("upload_limit"):
        for note in h.notes["uploaded"]:
            if begin["i"] < note["i"] < end["i"]:
                h.examined["uploads_keep_their_limit"] += 1
                seconds = note["t"] - begin["t"]
                if 8 * note["bytes"] > begin["bits_per_s"] * (seconds + BURST_S):
                    yield f"{begin['peer']} sent {8 * note['bytes'] / seconds:.0f} bit/s for {seconds:.1f} s", begin, note


def things_are_as_described(h):
    """Whatever was tried once, on the command line or at the edges of the protocol, went as the documents say."""
    for note in h.notes["tried"]:
        h.examined["things_are_as_described"] += 1
        if note["got"] != note["want"]:
            yield f"{note['what']}: {note['got']}, not {note['want']}", note


CHECKS = [
    bare_majorities_resume, folders_keep_their_limit, short_actions_pass_full_hosts, uploads_keep_their_limit,
    things_are_as_described,
]  # fmt: skip

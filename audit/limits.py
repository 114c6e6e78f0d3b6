"""Checks of what owners.py and door.py try. They have the form of those in safety.py."""

BURST_S = 1  # The documents give --max-upload no window. The audit allows this much of the rate on top, once.
NEAR = 0.5  # A folder that never held this share of its limit did not put it to the test.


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


CHECKS = [bare_majorities_resume, folders_keep_their_limit, uploads_keep_their_limit, things_are_as_described]

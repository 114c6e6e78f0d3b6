"""What the scenes share. Each is followed by a heal.

No scene goes beyond docs/GUARANTEES.md: at most one disk is old or lost at a time, and never that of a cell's only voter.
"""

from asyncio import sleep

SCENES = {}


def scene(function):
    SCENES[function.__name__] = function
    return function


async def follow_advice(world, rng):
    """Whoever `status` asks for comes online, and then the cell must resume."""
    silent, statuses = await world.plateau()
    by_name = {p.name: p for p in world.peers}
    advice = [(name, w) for name, s in statuses.items() for w in s["waiting"] if set(w["cells"]) <= set(silent)]
    advice = [(name, w) for name, w in advice if w["needed"]]  # The rest report a stall, and promise nothing.
    if advice:
        name, w = rng.choice(advice)
        absent = [by_name[a["peer"]] for a in w["absent"] if a["peer"] in by_name and not by_name[a["peer"]].runs]
        called = rng.sample(absent, min(w["needed"], len(absent)))
        for peer in called:
            await peer.back()
        await sleep(20 if w["thaw"] else 0)
        if len(called) == w["needed"] and not world.disk_spent:
            await world.plateau(w["cells"], f"{name} said {w}, and {[p.name for p in called]} came")

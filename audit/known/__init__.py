"""Expected failures on real peers, for docs/KNOWN-ISSUES.md. Each sets a scene, and returns the symptom that it saw."""

from world import Stuck

ISSUES = {}
OFFLINE = ["--dht=off", "--lan=off", "--map-port=never"]


def issue(function):
    ISSUES[function.__name__] = function
    return function


def need(result, what):
    """A part of the scene, without which the test shows nothing either way."""
    if not result:
        raise Stuck(f"it is not so that {what}")
    return result


async def must(friend, *words):
    """A command that only sets the scene. Returns what it printed."""
    code, said = await friend.run(*words)
    need(code == 0, f"{friend.name} can {words[0]}: {said}")
    return said

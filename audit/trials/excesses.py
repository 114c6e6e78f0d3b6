"""Trials of what is done once too often, too much, or at too great a length."""

import asyncio
import base64
import json
import time
from pathlib import Path
from typing import TypeVar

from world import RECOVERY_S, Stuck

from .stage import Friend, Stage, trial, until

Result = TypeVar("Result")


def need(result: Result, what: str) -> Result:
    """A part of the scene, without which the trial shows nothing either way."""
    if not result:
        raise Stuck(f"it is not so that {what}")
    return result


async def verdict_on(stage: Stage, invite: str) -> str:
    """What a newcomer by this invite is told."""
    guest = Friend(stage, f"Guest{len(stage.friends)}").start("join", invite)

    async def verdict() -> str | bool:
        state = (await guest.status())["admission"]["state"]
        return state != "applying" and state

    state = need(await until(RECOVERY_S, verdict), "a newcomer is answered")
    await guest.end()
    return state


@trial
async def second_expel_spares_the_public_link(stage: Stage) -> None:
    ada, bo = await stage.world(2, always_on=True)
    link = await ada.invite(label="the public", screening="approval")
    for _ in range(40):
        need(await verdict_on(stage, link) == "unapproved", "enough have come to make it a public link")
    code, said = await ada.run("expel", bo.key, "--yes")
    need(code == 0, f"Ada can expel: {said}")
    need(await verdict_on(stage, link) == "unapproved", "the link outlasts the first expulsion")
    await ada.run("expel", bo.key, "--yes")
    state = await verdict_on(stage, link)
    stage.expect("I6", "a second expulsion leaves the inviter's public link open", state == "unapproved", state)


async def is_saved(friend: Friend, **action: object) -> bool:
    """At the first try."""
    reply = await friend.line.ask("act", id=time.time_ns() // 1000, action=action)
    return "saved" in reply.get("outcome", "")


@trial
async def chat_goes_on_at_max_disk(stage: Stage) -> None:
    ada = Friend(stage, "Ada")
    ada.options = ["--max-disk=16MB"]
    need(await ada.start("new", "--local", "--sandbox").plays(), "Ada plays")
    while (await ada.act({"write": {"data": base64.b64encode(stage.rng.randbytes(15_000)).decode()}}, 5))[0] == "saved":
        pass
    need(await ada.plays(), "chat goes on")
    for cell in stage.rng.sample(range(200_000), 3000):
        sailed = await is_saved(ada, sail={"cell": cell})
        said = await asyncio.gather(*(is_saved(ada, say={"text": "x" * 200}) for _ in range(20)))
        if not (sailed and all(said)) and not await ada.plays(20):
            need((await ada.status())["disk_stalled"], "it is her disk that stops her")
            stage.expect("R4", "chat is saved at the limit", False, f"on the way to cell {cell}")
            return
    stage.expect("R4", "chat is saved at the limit", await ada.plays(20))


@trial
async def overlong_action_of_another_game_is_refused(stage: Stage) -> None:
    ada = Friend(stage, "Ada", Path(stage.binary).with_name("marbles")).start("new", "--local", "--cells=9")

    async def plays() -> bool:
        return (await ada.run("act", json.dumps({"write": "hello"})))[0] == 0

    need(await until(RECOVERY_S, plays), "Ada plays")
    code, said = await ada.run("act", json.dumps({"write": "x" * 30_000}))
    stage.expect("G6", "an overlong action is refused", code and said == '{"refused":{"why":"too_long"}}', said)

"""Trials of what is done once too often, too much, or at too great a length."""

import asyncio
import json
import time
from pathlib import Path

from known import must, need
from known.limits import founder_who_refuses_writings
from world import RECOVERY_S

from .stage import Friend, Stage, trial, until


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
    await must(ada, "expel", bo.key, "--yes")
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
    ada = await founder_who_refuses_writings(stage, 16_000_000)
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

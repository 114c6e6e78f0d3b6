"""Trials of sealed letters, and of rules that panic."""

import asyncio
import json
from pathlib import Path
from typing import Any

from world import RECOVERY_S

from .excesses import need
from .stage import CELLS, Friend, Stage, contents, trial, until


async def letters_of(friend: Friend) -> list[str]:
    writers = (await friend.ask("peek"))["scene"]["friends"]
    return [letter["text"] for writer in writers for letter in writer["received"]]


@trial
async def only_two_can_read_a_letter(stage: Stage) -> None:
    """A writing beside the letter shows that the search would find words that are not sealed."""
    friends = ada, bo, cy = await stage.world(3)
    secret, public = (f"<{stage.rng.randbytes(12).hex()}>" for _ in range(2))
    letter = {"name": "Ada", "letter": {"sent": 1, "text": secret, "home": None, "festival": None}}
    posted = await ada.line.insist("posted", asking="post", to=bo.key, action={"letter": letter})
    need(not posted.get("breach", True), "the letter is confirmed")
    await ada.write(public)

    async def is_read(reader: Friend) -> bool:
        return secret in await letters_of(reader)

    stage.expect("N5", "its reader can read it", await until(RECOVERY_S, lambda: is_read(bo)))
    shown = [await cy.ask(kind, cell=cell) for cell in range(CELLS) for kind in ("audit", "peek")]
    stage.expect("N5", "no `audit` or `peek` shows it to a third", secret not in json.dumps(shown))
    need((await cy.run("backup", file := stage.root / "world.backup"))[0] == 0, "Cy makes a backup")
    await asyncio.gather(*(friend.end() for friend in friends))
    for what, data in (("folder", b"".join(contents(cy.folder).values())), ("backup", file.read_bytes())):
        need(public.encode() in data, f"the writing is in Cy's {what}")
        stage.expect("N5", f"a host's {what} has it only sealed", secret.encode() not in data)
    heir = Friend(stage, "NewBo")
    await heir.run("key", "import", given=(await bo.run("key", "export", "--anyway"))[1])
    need(await heir.start("new", "--local", "--from", file).plays(), "Bo plays in a successor")
    stage.expect("N5", "its reader can read it in a successor", await until(RECOVERY_S, lambda: is_read(heir)))


async def sign(friend: Friend, text: str) -> Any:
    """The outcome of writing on the yard's signboard."""
    said = (await friend.run("act", json.dumps({"write": text})))[1]
    return json.loads(said.splitlines()[0]) if said.startswith("{") else {}


async def signs(friend: Friend, text: str) -> dict[str, int] | None:
    async def attempt() -> dict[str, int] | None:
        return (await sign(friend, text)).get("saved")

    return await until(RECOVERY_S, attempt)


@trial
async def rules_that_panic_lose_nothing(stage: Stage) -> None:
    """In `marbles_buggy`, to write the name of a call on the signboard makes that call panic."""
    buggy, mended = (Path(stage.binary).with_name(name) for name in ("marbles_buggy", "marbles"))
    if not buggy.exists():
        stage.not_checked.append("a panic of the rules, which takes marbles_buggy beside the program")
        return
    friends = [ada := Friend(stage, "Ada", buggy).start("new", "--local", "--cells=1")]
    for name in ("Bo", "Cy"):
        friends.append(Friend(stage, name, buggy).start("join", await ada.invite()))
        need(await signs(friends[-1], "hello"), f"{name} plays")

    async def is_alarmed() -> bool:
        return any("panicked" in json.dumps(status["alarms"]) for status in [await f.status() for f in friends])

    for friend in friends:
        outcome = await sign(friend, "act")
        stage.expect("N6", "an action that panics is refused", outcome == {"refused": {"why": "bug"}}, outcome)
        stage.expect("N6", "and play goes on", await signs(friend, "after"))
    stage.expect("N6", "it raises an alarm", await until(RECOVERY_S, is_alarmed))
    last = need(await signs(ada, "last"), "Ada plays")
    await sign(ada, "advance")
    await asyncio.sleep(3)
    outcome = await sign(ada, "halted")
    stage.expect("N6", "a cell whose replicas have halted saves nothing", "saved" not in outcome, outcome)
    stage.expect("N6", "no peer ends", all(f.process and f.process.poll() is None for f in friends))
    for friend in friends:
        await friend.end()
        friend.binary = mended
        friend.start()
    for friend in friends:
        saved = await signs(friend, "mended")
        is_later = saved and last and saved["version"] > last["version"]
        stage.expect("N6", "a mended program goes on from the last saved action", is_later, (saved, last))

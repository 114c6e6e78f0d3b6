"""Trials of `refound` and `follow` (docs/RECOVERY.md), with play under way and kills in the middle of each."""

import asyncio
import itertools
from asyncio import sleep
from collections import Counter

from .stage import CELLS, Friend, Stage, trial, until, writing


class Scribes:
    """Friends who write, gather and sail, and what each was told of its writings."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.numbers = stage, itertools.count()
        self.saved: set[str] = set()
        self.tasks: list[asyncio.Task[None]] = []
        self.carried: set[str] = set()

    def start(self, friends: list[Friend]) -> None:
        self.tasks += [asyncio.create_task(self._play(friend)) for friend in friends]

    def stop(self) -> None:
        for task in self.tasks:
            task.cancel()
        self.tasks = []

    async def _play(self, friend: Friend) -> None:
        while asyncio.current_task() in self.tasks:
            text = f"<{next(self.numbers)}>"
            if (await friend.act(writing(text + "." * self.stage.rng.choice((0, 3000)))))[0] == "saved":
                self.saved.add(text)
            await friend.act({"gather": {"node": None}})
            await friend.act({"sail": {"cell": self.stage.rng.randrange(CELLS)}})
            if scene := (await friend.line.ask("look")).get("scene"):
                self.carried |= {item["id"] for item in scene["satchel"]["items"]}
            await sleep(0.2)

    async def expect_all_in(self, reader: Friend, friends: list[Friend], when: str) -> None:
        await sleep(3)
        books = "".join([await reader.logbook(cell) for cell in range(CELLS)])
        ledgers = [(await reader.ask("audit", cell=cell))["audit"]["ledger"] for cell in range(CELLS)]
        avatars = sorted(key for ledger in ledgers for key in ledger["avatars"])
        items = Counter(item["id"] for ledger in ledgers for item, _ in ledger["items"])
        wrong = {text: books.count(text) for text in self.saved if books.count(text) != 1}
        self.stage.expect("B12", f"each saved writing is there once {when}", self.saved and not wrong, wrong)
        self.stage.expect("B5", f"each avatar is there once {when}", avatars == sorted(str(f.key) for f in friends))
        wrong = {item: items[item] for item in self.carried | set(items) if items[item] != 1}
        self.stage.expect("B5", f"each item is there once {when}", items and not wrong, wrong)


async def through_a_kill(friend: Friend, command: str) -> str:
    """The peer loses its power while it moves. If its folder is then in the old world, the command is repeated."""
    old = (await friend.status())["world"]
    job = asyncio.create_task(friend.run(command, *friend.places()))
    await sleep(friend.stage.rng.choice((0.15, 0.2, 0.3, 0.5, 1, 2)))
    await friend.end()
    said = [await job]
    friend.reboot()
    if (await friend.start().status())["world"] == old:
        await sleep(5)
        said.append(await friend.run(command, *friend.places()))

    async def has_moved() -> bool:
        return (await friend.status())["world"] != old

    friend.stage.expect("O3", f"`{command}` can be repeated after a kill", await until(30, has_moved), said)
    return str(said)


async def follow(friend: Friend) -> None:
    async def is_told() -> bool:
        return bool((await friend.status())["successors"])

    if friend.stage.expect("O4", f"{friend.name} is told of the successor, and stays", await until(90, is_told)):
        await through_a_kill(friend, "follow")
        friend.stage.expect("O3", f"{friend.name} plays in the successor", await friend.plays())


@trial
async def successor_after_a_lost_majority(stage: Stage) -> None:
    """Three of six vanish in mid-play. Each majority had one of the rest, so their successor lacks nothing saved."""
    friends, scribes = stage.rng.sample(await stage.world(6), 6), Scribes(stage)
    (heir, *rest), gone = friends[:3], friends[3:]
    scribes.start(friends)
    await sleep(8)
    await stage.whole(friends)
    await asyncio.gather(*(friend.end() for friend in gone))
    await sleep(2)
    scribes.stop()
    said = await through_a_kill(heir, "refound")
    await scribes.expect_all_in(heir, friends, f"after {said}")
    scribes.start([heir])
    for friend in rest:
        await follow(friend)
        scribes.start([friend])
    await follow(gone[0].start())
    scribes.start(gone[:1])
    await sleep(5)
    playing = [heir, *rest, gone[0]]
    await asyncio.gather(*(friend.end() for friend in playing))
    for friend in playing:
        friend.reboot()
        friend.start()
    await sleep(10)
    scribes.stop()
    await scribes.expect_all_in(heir, friends, "after friends have followed, and all have rebooted")

"""Trials of where the votes go among a few friends: goodbyes, empty disks and lost coordinators."""

import asyncio
import signal
import socket
import statistics
import time
from asyncio import sleep

from .stage import Friend, trial

REPLACED_S = 2  # PERFORMANCE.md says about 1.2 s. This is the audit's number, for the median.


@trial
async def goodbyes_overlap(stage):
    friends = await stage.world(6)

    async def leave(friend, after):
        await sleep(after)
        await friend.leave()

    for spread in (0, 0.1, 0.5):
        stayer, *leavers = stage.rng.sample(friends, len(friends))
        await asyncio.gather(*(leave(friend, stage.rng.uniform(0, spread)) for friend in leavers))
        stage.expect("R3", f"whoever stays plays, after five left within {spread} s", await stayer.plays(30))
        for friend in leavers:
            friend.start()
        await stage.whole(friends)


@trial
async def killed_while_handing_over(stage):
    """A voter of two or three is killed in its goodbye, while the others write. Once it is back, nothing is lost."""
    friends, saved = await stage.world(3), []

    async def keep_writing(friend):
        while True:
            text = f"<{friend.name} {time.time_ns()}>"
            saved.append((text, await friend.write(text)))
            await sleep(0.02)

    writer = asyncio.create_task(keep_writing(friends[0]))
    try:
        for turn in range(12):
            if turn == 4:
                await friends.pop().leave()
            victim = stage.rng.choice(friends)
            victim.process.send_signal(signal.SIGTERM)
            await sleep(stage.rng.choice((0.001, 0.003, 0.01, 0.03, 0.1)))
            await victim.end()
            await sleep(stage.rng.choice((0, 2)))
            if stage.rng.random() < 0.4:
                victim.reboot()
            victim.start()
            if not stage.expect("B8", "all play once it is back", await friends[1].plays()):
                return
            await stage.whole(friends)
    finally:
        writer.cancel()
    book = await friends[1].logbook(saved[0][1]["cell"])
    for text, _ in saved:
        stage.expect("B2", "a saved writing is there once", book.count(text) == 1, text)


@trial
async def friend_returns_with_an_empty_disk(stage):
    """It has kept its key, and its place as a member without a vote."""
    ada = await stage.found("Ada", always_on=True)
    invite = await ada.invite()
    bo, cy = Friend(stage, "Bo").start("join", invite), await stage.join("Cy", ada)
    await bo.plays()
    bo.key = (await bo.status())["peer"]
    for first, second in ((cy, bo), (bo, cy)):
        await stage.whole([ada, bo, cy])
        await bo.leave()
        await cy.leave()
        await sleep(2)
        bo.keep_only_key()
        for friend in (first, second):
            friend.start(*["join", invite] * (friend is bo))
            await sleep(stage.rng.choice((0, 3)))
        await sleep(5)
        for friend in (ada, cy, bo):
            if not stage.expect("B11", f"{friend.name} plays after Bo is back with an empty disk", await friend.plays(40)):
                return


@trial
async def coordinators_are_replaced(stage):
    friends, waits = await stage.world(5), []
    for friend in friends[1:]:
        await friend.sail((await friends[0].scene())["cell"])
    for _ in range(5):
        await stage.whole(friends)
        await sleep(1)
        before = await friends[0].scene()
        victim = next(friend for friend in friends if friend.key == before["coordinator"])
        player = next(friend for friend in friends if friend is not victim)
        await victim.end()
        began = time.monotonic()
        await player.plays()
        waits.append(round(time.monotonic() - began, 2))
        stage.expect("P2", "the epoch rises with the coordinator", (await player.scene())["epoch"] > before["epoch"])
        await victim.start().plays()
    stage.expect("R5", f"the median wait is under {REPLACED_S} s", statistics.median(waits) < REPLACED_S, waits)


@trial
async def key_moves_to_a_new_machine(stage):
    """As the README says, by the friend who left last and so has every vote."""
    ada, bo = await stage.world(2, always_on=True)
    invite = await bo.invite()
    await ada.do("gather", node=None)
    things = await ada.items()
    await bo.leave()
    await ada.leave()
    if (exported := await ada.run("key", "export"))[0]:
        stage.expect("R2", "an export that would strand the world is refused", True)
        ada.start(), bo.start()
        await stage.whole([ada, bo])
        await ada.leave()
        exported = await ada.run("key", "export")
    else:
        bo.start()
    moved = Friend(stage, "Moved")
    await moved.run("key", "import", given=exported[1].splitlines()[0])
    if stage.expect("R2", "the key plays on its new machine", await moved.start("join", invite).plays(30), exported[1][-200:] * exported[0]):
        stage.expect("R2", "with its things", await moved.items() == things)


@trial
async def births_come_in_a_burst(stage):
    """The root's coordinator asks for 250 unborn cells at once, and dies when the first few have answered."""
    ada = await stage.found("Ada", "--sandbox", "--cells=600")
    friends = [ada, *await asyncio.gather(*(stage.join(f"p{number}", ada) for number in range(11)))]
    await sleep(5)
    hosted = [h for friend in friends for h in (await friend.status())["hosted"]]
    leader = next(h["coordinator"] for h in hosted if h["cell"] == 0 and h["role"] == "coordinator")
    parent, cells = next(friend for friend in friends if friend.key == leader), range(250, 500)
    questions = [asyncio.create_task(parent.line.ask("audit", 30, cell=cell)) for cell in cells]
    sizes = {}
    while sum(question.done() for question in questions) < 10:
        sizes = {**{h["cell"]: len(h["voters"]) for h in (await parent.status())["hosted"] if h["voters"]}, **sizes}
        await sleep(0.02)
    await parent.end()
    stage.expect("G5", "no cell is born with fewer than five voters", min(sizes.values(), default=0) >= 5, sorted(sizes.values()))
    asker = next(friend for friend in friends if friend is not parent)
    for first in range(0, len(cells), 25):
        batch = cells[first : first + 25]
        replies = await asyncio.gather(*(asker.line.insist("audit", 40, cell=cell) for cell in batch))
        for cell, reply in zip(batch, replies):
            stage.expect("B8", "a cell that was asked for in a burst answers after one crash", reply, cell)
        if not all(replies):
            return


@trial
async def friends_on_ipv6(stage):
    """All crash, and all but one come back on other ports."""
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return stage.not_checked.append("IPv6, which this machine's loopback lacks")
    friends = ada, *guests = [Friend(stage, name) for name in ("Ada", "Bo", "Cy", "Di")]
    for friend in friends:
        friend.listen = "[::1]:0"
        friend.start(*["new", "--local", "--sandbox"] if friend is ada else ["join", await ada.invite()])
        stage.expect("R6", "a friend plays over IPv6", await friend.plays())
        friend.key = (await friend.status())["peer"]
    await stage.whole(friends)
    ada.listen = (await ada.status())["addr"]
    await sleep(10)
    await asyncio.gather(*(friend.end() for friend in friends))
    for friend in (*guests, ada):
        friend.start()
    for friend in friends:
        stage.expect("R6", "and again after a crash of all", await friend.plays())

"""Trials of what clients are told: several of one player, odd ids, letters, and looks around a crash."""

import asyncio
import json
import resource
import signal
import time
from asyncio import sleep
from collections import Counter, defaultdict

import ws
from mirror import split
from world import within

from .stage import CELLS, trial, writing

EXIT_CODES = {0: "saved", 1: "against_rules", 3: "refused", 4: "unknown"}
AHEAD_US = 3600 * 10**6
FEW_FILES = 512  # Half of the usual limit, so that the audit itself stays within that.


def miscounted(told, book):
    """Each text that is in the logbook less often than it was `saved`, or more often than it may have been."""
    for text, outcomes in told.items():
        if not outcomes["saved"] <= book.count(text) <= outcomes["saved"] + outcomes["unknown"]:
            yield f"{text} is there {book.count(text)} times, after {dict(outcomes)}"


async def write_by_socket(line, text, action_id, nonce):
    """One writing, retried until its outcome is known or ten tries have failed."""
    request = {"id": action_id, "action": writing(text), **({"nonce": nonce} if nonce else {})}
    if not line.socket:
        return "refused"
    for _ in range(10):
        outcome = split((await line.ask("act", **request)).get("outcome", "unknown"))[0]
        if outcome != "unknown":
            return outcome
        request["retry"] = True
        await line.insist("status", 20)
    return "unknown"


@trial
async def clients_share_a_player(stage):
    """Four sockets and three commands write at once as one player, while peers restart. Half write the very same text."""
    friends = await stage.world(4)
    player, rng, told = friends[1], stage.rng, defaultdict(Counter)
    cell, lines = (await player.scene())["cell"], [player.new_line() for _ in range(4)]

    nonces = {line: rng.randrange(1, 2**53) for line in lines}

    async def by_socket(line, text):
        nonce = nonces[line] if turn % 4 != 3 else None  # Where texts differ, the protocol needs none.
        scene = (await line.ask("look", 5)).get("scene", {"last_action": 0})
        action_id = max(scene["last_action"] + 1, time.time_ns() // 10**7 * 10**4)  # A browser's clock is coarse.
        told[text][await write_by_socket(line, text, action_id, nonce)] += 1

    async def by_command(text):
        code, _ = await player.run("act", "write", text)
        told[text][EXIT_CODES.get(code, "refused")] += 1

    async def restart(friend):
        await sleep(rng.uniform(0, 0.03))
        await (friend.leave() if rng.random() < 0.3 else friend.end())
        friend.start()

    for turn in range(60):
        if turn == 40:  # From here on, every client counts from `last_action`.
            await player.line.insist("look")
            await player.line.ask("act", id=time.time_ns() // 1000 + AHEAD_US, action={"say": {"text": "from a fast clock"}})
        texts = [f"<{turn} {number * (turn % 2)}>" for number in range(7)]
        jobs = [*map(by_socket, lines, texts), *map(by_command, texts[4:])]
        if turn % 3 == 1:
            jobs.append(restart(rng.choice([player, player, *friends])))
        await asyncio.gather(*jobs)
        await asyncio.gather(*(line.insist("look", 20) for line in lines))
    book = await friends[0].logbook(cell)
    for text in told:
        wrong = list(miscounted({text: told[text]}, book))
        stage.expect("G6", "clients of one player are told `saved` as often as their actions are applied", not wrong, wrong)
    total = sum(told.values(), Counter())
    stage.expect("G6", "most of their actions are saved", 2 * total["saved"] > sum(total.values()), total)


@trial
async def odd_ids_lock_nobody_out(stage):
    """Whatever id was sent, `saved` is true, and a client that can count only to 2^53 plays on."""
    ada = await stage.found("Ada")
    cell = (await ada.scene())["cell"]
    for action_id in (2**53 - 1, 2**53, 2**64 - 1):
        outcome = (await ada.line.ask("act", 3, id=action_id, action=writing(f"<{action_id}>"))).get("outcome", "refused")
        told = {f"<{action_id}>": Counter([split(outcome)[0]]), f"<after {action_id}>": Counter()}
        code, said = await ada.run("act", "write", f"<after {action_id}>")
        told[f"<after {action_id}>"][EXIT_CODES.get(code)] += 1
        stage.expect("R1", f"`act` is saved after the id {action_id}", code == 0, said)
        stage.expect("P6", "`last_action` stays below 2^53", (last := (await ada.scene())["last_action"]) < 2**53, last)
        stage.expect("G6", "outcomes are true", not (wrong := list(miscounted(told, await ada.logbook(cell)))), wrong)


@trial
async def letters_from_wrong_clocks(stage):
    ada, bo, cy = await stage.world(3)
    now = time.time_ns() // 10**6

    async def post(text, sent):
        letter = {"letter": {"name": "Ada", "letter": {"sent": sent, "text": text, "home": None, "festival": None}}}
        return not (await ada.line.insist("posted", asking="post", to=bo.key, action=letter)).get("breach", True)

    async def mailbox():
        await sleep(2)  # It may lack the last second or so.
        return [letter["text"] for friend in (await bo.ask("peek"))["scene"]["friends"] for letter in friend["received"]]

    for number in range(8):
        await post(f"ahead {number}", now + 10**10 + number)
    await mailbox()  # Unread, they would leave no room.
    await sleep(2)
    for text, sent in (("right", now), ("behind", 1), ("same moment", now)):
        await cy.end()
        cy.start()
        is_confirmed = await post(text, sent) and await post(text, sent)
        box = await mailbox()
        stage.expect("G9", f"the letter '{text}' is confirmed, and arrives once", is_confirmed and box.count(text) == 1, box)
    await bo.line.insist("posted", asking="post", to=bo.key, action={"forget": {"friend": ada.key}})
    if not await mailbox():
        await post("right", now)
        stage.expect("G9", "a letter that is posted again after `forget` does not arrive twice", not (box := await mailbox()), box)
    else:
        stage.not_checked.append("a letter after `forget`, which did not empty the mailbox")


@trial
async def looks_never_go_backward(stage):
    """The command line says nothing of what it has seen, and its peer crashes and comes back alone."""
    friends = await stage.world(3)
    for _ in range(3):
        for _ in range(5):
            await friends[1].plays()
        before = json.loads((await friends[1].run("look", "--json"))[1])
        await asyncio.gather(*(friend.end() for friend in friends))
        friends[1].reboot()
        await friends[1].start().status()
        code, said = await friends[1].run("look", "--json")
        after = json.loads(said.splitlines()[0]) if said.startswith("{") else before
        stage.expect("B4", "`look` shows nothing older after a crash", after.get("version", before["version"]) >= before["version"], said)
        friends[0].start(), friends[2].start()
        await stage.whole(friends)


@trial
async def asking_changes_nothing(stage):
    ada, _, _ = await stage.world(3)
    hosted = lambda status: {h["cell"] for h in status["hosted"]}
    before, invites = hosted(await ada.status()), await ada.run("invites", "--json")
    cell, began = max(set(range(CELLS)) - before), time.monotonic()
    reply = await ada.line.ask("peek", 20, cell=cell)
    stage.expect("P7", "an unentered cell errs within 15 s", reply.get("type") == "error" and time.monotonic() - began < 15, reply)
    stage.expect("P7", "a peek founds no cell", cell not in hosted(await ada.status()))
    await ada.run("doctor")
    stage.expect("P9", "`doctor` makes no invite", await ada.run("invites", "--json") == invites)
    reply = await ada.line.ask("peek", cell=CELLS)
    stage.expect("P6", "a cell beyond the map gets an error", reply.get("type") == "error", reply)


@trial
async def greedy_clients_harm_nobody(stage):
    """One looks without a pause through a failover, one sends overlong actions, one never reads, and hundreds say nothing."""
    friends = ada, bo, cy = await stage.world(3)

    async def keep_asking(line, kind, fields):
        while True:
            await asyncio.gather(line.ask(kind, 0.05, **fields()), sleep(0.05))

    overlong = lambda: {"id": time.time_ns() // 1000, "action": writing("x" * 180_000)}
    for what, job in (("looks often", keep_asking(bo.new_line(), "look", dict)), ("sends overlong actions", keep_asking(cy.new_line(), "act", overlong))):
        task = asyncio.create_task(job)
        await ada.end()
        stage.expect("B8", f"a friend plays beside a client that {what}", await bo.plays(20))
        await ada.start().plays()
        task.cancel()
        await stage.whole(friends)
    deaf = await ws.connect((bo.folder / "api.url").read_text().strip())
    await bo.do("paint", data="AAEC" * 5000)
    for tag in range(3000):
        deaf.send(json.dumps({"type": "look", "tag": tag}))
    stage.expect("R10", "a player plays beside a client that never reads", await bo.plays(20))
    deaf.close()
    await asyncio.gather(ada.leave(), sleep(3))
    await cy.leave()
    resource.prlimit(bo.process.pid, resource.RLIMIT_NOFILE, (FEW_FILES, FEW_FILES))
    idle = [await within(0.05, asyncio.open_connection(bo.host, 4102)) for _ in range(FEW_FILES + 50)]
    for number in range(8):
        outcome = await bo.act({"paint": {"data": f"AAE{number}" * 5000}}, 10)
        if not stage.expect("S5", "idle connections without a token stop no writing", outcome[0] == "saved", outcome):
            break
    for _, writer in filter(None, idle):
        writer.close()


@trial
async def commands_end_in_time(stage):
    """With their own peer paused, and then with the others gone."""
    ada, bo, cy = await stage.world(3)

    async def timed(*words):
        began = time.monotonic()
        code, said = await ada.run(*words)
        stage.expect("R1", f"`act {words[1]}` exits with 3 or 4 within 15 s", code in (3, 4) and time.monotonic() - began < 16, (code, time.monotonic() - began, said))

    commands = (("act", "say", "hi"), ("act", "sail", 8), ("act", "gather"), ("act", "letter", bo.key, "hi"))
    ada.process.send_signal(signal.SIGSTOP)
    await asyncio.gather(*(timed(*words) for words in commands))
    await asyncio.gather(bo.end(), cy.end())
    ada.process.send_signal(signal.SIGCONT)
    await asyncio.gather(*(timed(*words) for words in commands))

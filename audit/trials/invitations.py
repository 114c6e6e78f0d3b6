"""Trials of docs/INVITATIONS.md."""

import asyncio
import json
import time
from asyncio import sleep

from .stage import CELLS, Friend, trial

TOLD_S = 30


@trial
async def joining_needs_only_the_home_cell(stage):
    ada, bo, cy, di, ed = await stage.world(5)
    invite = await bo.invite(uses=1)
    await ada.end()
    await bo.end()
    flo = Friend(stage, "Flo").start("join", invite)
    stage.expect("I1", "a guest joins while the maker and the founder are away", await flo.plays())
    await asyncio.gather(di.end(), ed.end(), flo.end())
    await sleep(2)
    for words, code_is_zero, seconds in ((["invite", "--uses=1"], False, 12), (["withdraw", "Bo"], False, 12), (["invite"], True, 4)):
        began = time.monotonic()
        code, said = await cy.run(*words)
        took = time.monotonic() - began
        stage.expect("I4", f"without the cell `{words[0]}` ends as described", (code == 0) == code_is_zero and took < seconds + 3, (took, said))
    gus = Friend(stage, "Gus").start("join", next(word for word in said.split() if word.startswith("driftmoor-")))
    stage.expect("I1", "a long invite admits without any cell", await gus.is_in_state("admitted", TOLD_S))
    for friend in (ada, bo, di, ed, flo):
        friend.start()
    stage.expect("I1", "its guest plays once the world is back", await gus.plays())


@trial
async def closed_invites_admit_nobody(stage):
    """Those who are turned away keep running, and must stop neither births nor later guests."""
    friends = ada, bo, cy = await stage.world(3)
    brief, withdrawn = await bo.invite(seconds=8), await bo.invite()
    expiry, early = time.monotonic() + 9, Friend(stage, "Di").start("join", brief)
    was_in_time = await early.is_in_state("admitted", 7)
    await bo.run("withdraw", withdrawn)
    await asyncio.gather(*(friend.end() for friend in (*friends, early)))
    await sleep(max(0, expiry - time.monotonic()))  # It expires while no peer runs.
    for friend in (*friends, early):
        friend.start()
    late = [Friend(stage, "Ed").start("join", brief), Friend(stage, "Flo").start("join", withdrawn)]
    for guest, what in zip(late, ("an expired", "a withdrawn")):
        stage.expect("I2", f"{what} invite is rejected", await guest.is_in_state("rejected", TOLD_S), guest.log.read_text()[-300:])
        stage.expect("S1", "its holder does not play", not await guest.plays(2))
        stage.expect("S1", "its holder reads no cell", (await guest.line.ask("audit", 3, cell=0)).get("type") != "audit")
    if was_in_time:
        stage.expect("I3", "whoever came in time plays on", await early.plays())
    unborn = sorted(set(range(CELLS)) - {h["cell"] for h in (await ada.status())["hosted"]})
    for cell in unborn[-2:]:
        outcome = await cy.act({"sail": {"cell": cell}}, TOLD_S)
        stage.expect("B8", "a cell is born while those who were turned away run", outcome[0] == "saved", outcome)
    stage.expect("I1", "a good invite admits meanwhile", await Friend(stage, "Gus").start("join", await ada.invite()).plays(TOLD_S))
    for guest in late:
        stage.expect("S1", "they host nothing", not (hosted := (await guest.status())["hosted"]), hosted)


@trial
async def only_those_above_expel(stage):
    """Ada invited Bo, Cy and Di. Bo invited Ed, and Ed invited Flo."""
    ada, bo, cy, di = await stage.world(4)
    ed = await stage.join("Ed", bo)
    flo = await stage.join("Flo", ed)
    everybody, spare = [ada, bo, cy, di, ed, flo], await bo.invite(label="spare")
    invites = {invite["label"]: invite for invite in json.loads((await ada.run("invites", "--json"))[1])}
    for signer, victim in ((cy, bo), (cy, ed), (ed, bo), (flo, ed), (bo, cy), (bo, ada)):
        code, said = await signer.run("expel", victim.key, "--yes", f"--of={ada.key}")
        stage.expect("I5", f"{signer.name}'s `expel` of {victim.name} fails", code != 0, said)
        for kind, more in (("expel", {"guest": victim.key}), ("expel", {"guest": None}), ("withdraw", {})):
            if invite := invites.get(victim.name):
                reply = await signer.line.ask(kind, maker=invite["maker"], invite=invite["id"], **more)
                stage.expect("I5", f"{signer.name}'s request to {kind} {victim.name} gets an error", reply.get("type") == "error", reply)
    await sleep(2)
    for friend in everybody:
        stage.expect("I5", f"{friend.name} plays on", await friend.plays(TOLD_S))
    await bo.do("gather", node=None)
    things = await bo.items()
    await asyncio.gather(di.leave(), flo.leave())
    code, said = await ada.run("expel", bo.key, "--yes")
    stage.expect("I5", "the founder expels", code == 0, said)
    await sleep(3)
    await ada.leave()
    di.start(), flo.start()
    for friend in (bo, ed, flo):
        stage.expect("I5", f"{friend.name} is told, with the signer away", await friend.is_in_state("expelled"))
    ada.start()
    await sleep(5)
    await bo.leave()
    stage.expect("I7", "Bo plays by a new invite", await bo.start("join", await cy.invite()).plays())
    stage.expect("I6", "Bo's avatar kept its things", await bo.items() == things)
    await flo.leave()
    gus = Friend(stage, "Gus").start("join", spare)
    for friend, plays in zip((ed, flo.start(), gus), await asyncio.gather(ed.plays(10), flo.plays(10), gus.plays(10))):
        stage.expect("I7", f"{friend.name}, who came by one of Bo's old invites, stays out", not plays)
    stage.expect("I7", "Bo's new guest plays", await Friend(stage, "Hal").start("join", await bo.invite()).plays())
    await asyncio.gather(*(friend.end() for friend in stage.friends))
    for friend in stage.friends:
        friend.start()
    stage.expect("I7", "Bo plays after everybody has restarted", await bo.plays())
    stage.expect("I5", "Ed does not", not await ed.plays(5))

"""Trials of docs/RUNNING-A-WORLD.md."""

import asyncio
import json
import shutil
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


@trial
async def the_admitted_get_back_by_closed_invites(stage):
    """Each loses all but its key, after its invite was used up, expired, withdrawn, or closed by another guest's expulsion."""
    ada, _, _ = await stage.world(3)
    terms = {"used up": {"uses": 1}, "expired": {"seconds": 15}, "withdrawn": {}, "closed": {}}
    expiry, invites = time.monotonic() + 16, {what: await ada.invite(**options) for what, options in terms.items()}
    guests = {what: Friend(stage, what.replace(" ", "-")).start("join", invite) for what, invite in invites.items()}
    rogue = Friend(stage, "Rogue").start("join", invites["closed"])
    for guest in (*guests.values(), rogue):
        await guest.do("gather", node=None)
    await ada.run("withdraw", invites["withdrawn"])
    await ada.run("expel", (await rogue.status())["peer"], "--yes")
    await sleep(max(3, expiry - time.monotonic()))
    for what, guest in guests.items():
        things = await guest.items()
        await guest.leave()
        guest.keep_only_key()
        is_back = await guest.start("join", invites[what]).plays(TOLD_S) and await guest.items() == things
        stage.expect("I3", f"a guest gets back by its {what} invite", is_back, (await guest.status())["admission"])
    letter = {"letter": {"name": "Rogue", "letter": {"sent": 1, "text": "hi", "home": None, "festival": None}}}
    for kind, fields in (("post", {"to": ada.key, "action": letter}), ("peek", {"cell": 0}), ("snapshot", {"cell": 0}), ("audit", {"cell": 0})):
        reply = await rogue.line.ask(kind, **fields)
        stage.expect("I6", f"the expelled get an error for `{kind}`", reply.get("type") == "error", str(reply)[:200])
    await rogue.leave()
    rogue.keep_only_key()
    stage.expect("I5", "a lost log undoes no expulsion", not await rogue.start("join", invites["closed"]).plays(10))


@trial
async def long_invites_can_be_withdrawn(stage):
    friends = ada, bo, cy = await stage.world(3)
    await asyncio.gather(bo.end(), cy.end())
    invite = await ada.invite(label="long")
    bo.start(), cy.start()
    await stage.whole(friends)
    await ada.plays()
    stage.expect("I2", "a long invite can be withdrawn", (said := await ada.run("withdraw", invite))[0] == 0, said)
    stage.expect("I2", "it then admits nobody, while its cell answers", not await Friend(stage, "Di").start("join", invite).plays(15))


@trial
async def names_mislead_nobody(stage):
    """Two guests have one name, and whatever a player can name has a terminal code or a direction character in it."""
    ada, bo, cy = await stage.world(3)
    twins = [await stage.join(name, ada) for name in ("Twin1", "Twin2")]
    for twin in twins:
        await twin.leave()
        shutil.rmtree(twin.folder)
        twin.name = "Twin"
        await twin.start("join", await ada.invite()).plays()
    stage.expect("I5", "a name that two have expels nobody", (said := await ada.run("expel", "Twin", "--yes"))[0], said)
    for code in ("\x1b[2J", "\x9b2J", "\u202e", "\u2066"):
        text = f"a{code}b"
        await bo.line.ask("invite", options={"label": text})
        letter = {"name": text, "letter": {"sent": time.time_ns() // 10**6, "text": "hi", "home": None, "festival": None}}
        await bo.line.ask("post", to=ada.key, action={"letter": letter})
        await cy.line.ask("post", to=ada.key, action={"letter": {"name": "Cy", "letter": {**letter["letter"], "text": text}}})
        await cy.act({"rename": {"name": text}})
        guest = Friend(stage, f"Guest{len(stage.friends)}")
        guest.name = text
        await guest.start("join", await ada.invite()).plays(5)
        for words in (["invites", "--all"], ["letters"], ["look"], ["status"], ["doctor"], ["expel", bo.key]):
            _, said = await ada.run(*words)
            stage.expect("S5", f"`{words[0]}` prints no {code!r}", code not in said, said)
        await guest.leave()

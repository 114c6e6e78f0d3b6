"""Trials of docs/RECOVERY.md."""

import asyncio
import itertools
import resource
import subprocess
from asyncio import sleep

from world import spawn

from .stage import CELLS, Friend, contents, trial

LOSSES = ("Missing", "Set back", "Outdated")


@trial
async def bad_backups_are_refused(stage):
    ada, stranger, file, foreign = await stage.found("Ada"), await stage.found("Bo"), stage.root / "whole", stage.root / "foreign"
    for _ in range(12):
        await ada.write(stage.rng.randbytes(7000).hex())
    await ada.run("backup", file)
    await stranger.run("backup", foreign)
    whole = file.read_bytes()
    spoilt = {"empty": b"", "cut in half": whole[: len(whole) // 2], "a byte short": whole[:-1], "a byte longer": whole + b"\0"}
    for at in (0, 8, 20, 50, len(whole) - 1, *stage.rng.sample(range(60, 400), 6), *stage.rng.sample(range(len(whole)), 6)):
        spoilt[f"flipped at {at}"] = whole[:at] + bytes([whole[at] ^ 1 << stage.rng.randrange(8)]) + whole[at + 1 :]
    spoilt["of another world"] = foreign.read_bytes()
    for number, (what, data) in enumerate(spoilt.items()):
        (bad := stage.root / "bad").write_bytes(data)
        heir = Friend(stage, f"Heir{number}").start("new", "--local", "--from", file, bad)
        is_refused = await heir.exit_code(20) and str(bad) in heir.log.read_text()
        stage.expect("K3", f"`new --from` refuses and names a file that is {what}", is_refused, heir.log.read_text())
        stage.expect("K3", "and writes nothing", not (files := set(contents(heir.folder)) - {"lock"}), files)
        await heir.end()
    (diary := stage.root / "diary").write_text("Dear diary")
    stage.expect("K3", "`backup` replaces no other file", (await ada.run("backup", diary))[0] and diary.read_text() == "Dear diary")
    await stranger.run("backup", file)
    stage.expect("B12", "nor the backup of another world", file.read_bytes() == whole)
    file.write_bytes(whole)
    little_room = lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (len(whole) // 2, len(whole) // 2))
    command = [ada.binary, f"--dir={ada.folder}", "backup", file]
    done = await asyncio.to_thread(subprocess.run, command, preexec_fn=little_room, restore_signals=False, capture_output=True)
    stage.expect("K3", "a backup that fills the disk fails, and leaves the last one", done.returncode and file.read_bytes() == whole)
    key = (ada.folder / "key").read_bytes()
    pieces = {key[at : at + 24] for at in range(len(key) - 24)} - {bytes(24)}  # The file's padding is no secret.
    stage.expect("K3", "it holds no key", pieces and not any(piece in whole for piece in pieces))


@trial
async def friends_move_to_a_new_world(stage):
    friends, before = await stage.world(4), {}
    for number, friend in enumerate(friends):
        await friend.sail(2 * number + 1)
        for _ in range(number + 1):
            await friend.do("gather", node=None)
        await friend.write(f"<{friend.name} was here>")
        before[friend] = (2 * number + 1, await friend.items())
    old_invite = await friends[0].invite()
    await stage.whole(friends)
    await sleep(2)
    await asyncio.gather(*(friend.end() for friend in friends))
    folders, heirs = [contents(friend.folder) for friend in friends], [Friend(stage, f"New{friend.name}") for friend in friends]
    for friend, heir in zip(friends, heirs):
        await heir.run("key", "import", given=(await friend.run("key", "export", "--anyway"))[1])
    founder = heirs[1].start("new", "--local", "--from", *(friend.folder for friend in friends))
    new_invite = await founder.invite()
    stage.expect("K6", "copies that fit lose nothing", not any(word in founder.log.read_text() for word in LOSSES), founder.log.read_text())
    for friend, heir in zip(friends, heirs):
        await (heir if heir is founder else heir.start("join", new_invite)).plays()
        found = ((await heir.scene())["cell"], await heir.items())
        stage.expect("K7", f"{friend.name} finds their avatar and things", found == before[friend], (found, before[friend]))
        stage.expect("K6", "and their writing", f"<{friend.name} was here>" in await heir.logbook(found[0]))
        await heir.write("<in the new world>")
    stage.expect("K7", "the old folders are unchanged", folders == [contents(friend.folder) for friend in friends])
    await heirs[0].leave()
    stage.expect("K7", "a new folder takes no old invite", await heirs[0].start("join", old_invite).exit_code(20))
    heirs[0].host = friends[0].host  # Where the old world's peers will call.
    heirs[0].start()
    for friend in friends[1:]:
        friend.start()
    for friend in friends[1:]:
        cell = (await friend.write("<in the old world>"))["cell"]
        stage.expect("K7", "the two worlds do not talk", "new world" not in await friend.logbook(cell) and "old world" not in await founder.logbook(cell))
    await asyncio.gather(heirs[1].leave(), friends[1].leave())
    await friends[1].start("join", await heirs[2].invite()).plays()  # The first names only a peer that has left.
    has_followed = "new world" in await friends[1].logbook(before[friends[1]][0])
    stage.expect("K7", "an old folder follows by a new invite, with its avatar", has_followed and await friends[1].items() == before[friends[1]][1])


@trial
async def losses_are_reported(stage):
    """A folder has lost its chunks. Then it is rolled back, and asked for a backup in place of a later one."""
    ada, file = await stage.found("Ada"), stage.root / "world.backup"
    await ada.write("<early>")
    await ada.leave()
    old = ada.copy_to(stage.root / "old")
    cell = (await ada.start().write("<late>"))["cell"]
    await ada.do("paint", data="AAEC" * 3000)
    await ada.run("backup", file)
    await ada.leave()
    whole, chunks = file.read_bytes(), [path for path in (ada.folder / "chunks").rglob("*") if path.is_file()]
    for path in [*chunks, *(path for path in (ada.folder / "copies").rglob("*") if path.is_file())]:
        path.unlink()
    heir = Friend(stage, "Heir").start("new", "--local", "--from", ada.folder)
    mural = (await heir.ask("audit", cell=cell))["audit"]["view"]["mural"]
    is_kept = mural and "data" in await heir.line.ask("read", cell=cell, hash=mural["hash"])
    stage.expect("K6", "a mural whose chunk is gone is kept or reported", is_kept or "Missing" in heir.log.read_text(), heir.log.read_text())
    ada.restore(old)
    await ada.run("backup", file)
    stage.expect("B12", "an older backup does not replace a newer", file.read_bytes() == whole)


@trial
async def backup_of_many_avatars(stage):
    """More than the 200 up to which friends keep copies. Each writes to one mailbox, which keeps 32 friends."""
    ada, bo, cy = await stage.world(3)
    invite, keys, confirmed = await ada.invite(), set(), []
    for number in range(210):
        guest = Friend(stage, f"g{number}").start("join", invite)
        if not stage.expect("I1", "one guest after another plays", await guest.plays(), guest.log.read_text()[-300:]):
            return
        keys.add(key := (await guest.status())["peer"])
        if number < 36:
            letter = {"name": guest.name, "letter": {"sent": 1, "text": "hi", "home": None, "festival": None}}
            if not (await guest.line.insist("posted", asking="post", to=bo.key, action={"letter": letter})).get("breach", True):
                confirmed.append(key)
        await guest.leave()
        guest.line.task.cancel()
    await sleep(2)
    box = {friend["player"] for friend in (await bo.ask("peek"))["scene"]["friends"] if friend["received"]}
    stage.expect("R9", "32 friends' letters are confirmed and kept", len(confirmed) >= 32 and box == set(confirmed), (len(confirmed), len(box)))
    await cy.end()
    stage.expect("K1", "`backup` exits 0", (said := await bo.run("backup", stage.root / "file"))[0] == 0, said)
    await asyncio.gather(ada.end(), bo.end())
    for number, source in enumerate((stage.root / "file", bo.folder)):
        heir = Friend(stage, f"Heir{number}").start("new", "--local", "--from", source)
        found = [key for cell in range(CELLS) for key in (await heir.ask("audit", cell=cell))["audit"]["ledger"]["avatars"]]
        stage.expect("K5", f"a world from {source.name} has each avatar once", keys <= set(found) and len(found) == len(set(found)), len(found))


@trial
async def backups_beside_trouble(stage):
    """Backups race one another and are killed. Then one is made at `--max-disk`, and one without a majority."""
    ada, bo, cy = await stage.world(3)
    file, heirs = stage.root / "world.backup", itertools.count()
    await bo.leave()
    bo.options = ["--max-disk=16MB"]
    await bo.start().plays()
    for _ in range(300):
        await ada.write(stage.rng.randbytes(7000).hex())
    cell = (await ada.write("<last>"))["cell"]

    async def is_whole():
        heir = Friend(stage, f"Heir{next(heirs)}").start("new", "--local", "--from", file)
        has_all = await heir.plays(15) and "<last>" in await heir.logbook(cell)
        await heir.end()
        return has_all

    for _ in range(3):
        said = await asyncio.gather(*(friend.run("backup", file) for friend in (ada, bo, cy, ada)))
        stage.expect("K3", "backups that race leave a whole file", await is_whole(), said)
        process = spawn([ada.binary, f"--dir={ada.folder}", "backup", file], stdout=subprocess.DEVNULL)
        await sleep(stage.rng.uniform(0.01, 0.1))
        process.kill()
        process.wait()
        stage.expect("K3", "one that is killed leaves a whole file", await is_whole())
    file.unlink()
    stage.expect("K1", "a peer with --max-disk makes a whole backup", (await bo.run("backup", file))[0] == 0 and await is_whole())
    file.unlink()
    await asyncio.gather(ada.end(), bo.end())
    code, said = await cy.run("backup", file)
    stage.expect("K2", "without a majority it exits 1, with this peer's last copy", code == 1 and await is_whole(), said)

"""Trials of old, copied and foreign folders: "Restarts" and what follows it in docs/GUARANTEES.md."""

import asyncio
import os
import shutil
import time
from asyncio import sleep

from .stage import Friend, contents, trial, until

SILENT_S = 12  # Twice as long as the rollback guard asks around.
OPENS_S = 6 + 3  # Its six seconds, and the audit's allowance for an election and the first action.


def hide_the_copy(original, copy):
    """As if the whole disk had been cloned: the files by which a folder knows itself are the same ones."""
    for anchor in original.glob("anchor-*"):
        (copy / anchor.name).unlink()
        (copy / anchor.name).hardlink_to(anchor)


@trial
async def lone_voter_on_a_copy(stage):
    ada, bo = await stage.world(2, always_on=True)
    await bo.leave()
    await ada.end()
    ada.reboot()
    await ada.start().status()
    began = time.monotonic()
    plays = await ada.plays()
    stage.expect("G26", "a rebooted lone voter opens in time", plays and time.monotonic() - began < OPENS_S, time.monotonic() - began)
    saved = await ada.write("<before the move>")
    await ada.leave()
    moved = Friend(stage, "Moved")
    ada.copy_to(moved.folder)
    stage.expect("G26", "a copy saves nothing", not await moved.start().plays(SILENT_S))
    stage.expect("P9", "`status` says why", (await moved.status())["restored"] == "copied")
    stage.expect("G11", "`doctor` exits 1", (await moved.run("doctor"))[0] == 1)
    await moved.run("vouch")
    await moved.end()
    stage.expect("G26", "neither `vouch` nor a restart opens it", not await moved.start().plays(SILENT_S))
    said = await moved.run("refound", f"--marks={moved.marks}")
    stage.expect("G18", "it goes on in a successor", await moved.plays(), said)
    stage.expect("B12", "with all that it had", "<before the move>" in await moved.logbook(saved["cell"]))


@trial
async def no_word_against_a_later_copy(stage):
    """First the counter knows of the later copy, and then only a friend does."""
    ada, bo = await stage.world(2, always_on=True)
    await ada.end()
    old = ada.copy_to(stage.root / "old")
    saved = await ada.start().write("<later>")
    await bo.sail(saved["cell"])
    await stage.whole([ada, bo])
    await sleep(2)
    await asyncio.gather(ada.end(), bo.end())
    for witness in ("the counter", "a friend"):
        ada.restore(old)
        ada.reboot()
        if witness == "a friend":
            shutil.rmtree(ada.state)
            await bo.start().status()
        await ada.start().status()
        await ada.run("vouch")
        is_sound = not await ada.plays(SILENT_S) or "<later>" in await ada.logbook(saved["cell"])
        stage.expect("G23", f"no word opens a folder without catching up, if {witness} knows of a later one", is_sound)
        await ada.end()


@trial
async def original_after_a_move(stage):
    """A disk is cloned and played on. The original is then started by mistake, with a friend online who knows better."""
    ada, bo = await stage.world(2, always_on=True)
    await ada.end()
    moved = Friend(stage, "Moved")
    moved.options = ada.options
    ada.copy_to(moved.folder)
    hide_the_copy(ada.folder, moved.folder)
    await moved.start().status()
    await moved.run("vouch")
    await moved.plays()
    saved = await bo.write("<after the move>")
    await sleep(2)
    await moved.end()
    is_sound = not await ada.start().plays(SILENT_S) or "<after the move>" in await ada.logbook(saved["cell"])
    stage.expect("G26", "the original saves nothing until it has caught up", is_sound)


@trial
async def two_old_folders(stage):
    """Both are known to be old, by their counters. The third friend is older still, and only a fourth knows better."""
    friends = ada, bo, cy = await stage.world(3)
    await asyncio.gather(*(friend.end() for friend in friends))
    copies = [friend.copy_to(stage.root / f"{friend.name}.old") for friend in (ada, bo)]
    ada.start(), bo.start()
    di = await stage.join("Di", ada)
    await stage.whole([ada, bo, di])
    saved = await ada.write("<later>")
    await sleep(3)
    await asyncio.gather(ada.end(), bo.end(), di.end())
    for friend, copy in zip((ada, bo), copies):
        friend.restore(copy)
        friend.reboot()
        friend.start()
    is_sound = not await cy.start().plays(2 * SILENT_S) or "<later>" in await cy.logbook(saved["cell"])
    stage.expect("B11", "two old folders do not confirm each other", is_sound)


@trial
async def pair_with_a_damaged_log(stage):
    """The one who has the only vote loses a bit of its log. Play goes on, or `doctor` says so and the folders make a new world."""
    ada, bo = await stage.world(2, always_on=True)
    for number in range(20):
        cell = (await ada.write(f"<{number}>"))["cell"]
    await sleep(2)
    await asyncio.gather(ada.end(), bo.end())
    log = bytearray((ada.folder / "log").read_bytes())
    log[len(log.rstrip(b"\0")) // 2] ^= 1
    (ada.folder / "log").write_bytes(log)
    ada.start(), bo.start()
    if not await (reader := bo).plays(2 * SILENT_S):
        stage.expect("G11", "`doctor` exits 1 while nobody can play", (said := await bo.run("doctor"))[0] == 1, said)
        await asyncio.gather(ada.end(), bo.end())
        reader = Friend(stage, "Heir").start("new", "--local", "--from", ada.folder, bo.folder)
        if not stage.expect("G18", "the two folders make a new world", await reader.plays(20), reader.log.read_text()):
            return
    stage.expect("B12", "nothing saved is gone", "<19>" in await reader.logbook(cell))


@trial
async def founding_is_cut_short(stage):
    """`new` is killed at once. Then `run` or a second `new` gives a world."""
    for number in range(12):
        ada = Friend(stage, f"Ada{number}").start("new", "--local", "--sandbox")
        deadline, file = time.monotonic() + 5, ada.folder / stage.rng.choice(("key", "profile", "log"))
        while not file.exists() and time.monotonic() < deadline:
            await sleep(0)
        await ada.end()
        if await ada.start().exit_code(1):
            ada.start("new", "--local", "--sandbox")
        if not stage.expect("B10", f"a world can be had after a kill when `{file.name}` appeared", await ada.plays(15)):
            return
        await ada.end()


@trial
async def two_histories_raise_an_alarm(stage):
    """A whole disk is rolled back with nobody in reach and played on, and then a friend comes who holds the later history."""
    ada, bo = await stage.world(2, always_on=True)
    cell = (await ada.scene())["cell"]
    await ada.end()
    old = ada.copy_to(stage.root / "old")
    hide_the_copy(ada.folder, old)
    anchors = [(path, path.read_bytes(), path.stat()) for path in old.glob("anchor-*")]
    ada.start()
    for number in range(5):
        await ada.write(f"<first {number}>")
    await stage.whole([ada, bo])
    await sleep(2)
    await asyncio.gather(ada.end(), bo.end())
    # The peer empties an anchor when it retires it. A rollback of the disk undoes that too.
    for path, data, was in anchors:
        path.write_bytes(data)
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    ada.restore(old)
    hide_the_copy(old, ada.folder)
    ada.reboot()
    shutil.rmtree(ada.state)
    await ada.start().plays()
    for number in range(stage.rng.choice((2, 20))):
        await ada.write(f"<second {number}>")
    bo.start()

    async def alarmed():
        return [friend for friend in (ada, bo) if any(alarm["trouble"] == "forked" for alarm in (await friend.status())["alarms"])]

    if stage.expect("G27", "two histories raise an alarm", await until(40, alarmed)):
        await sleep(10)
        stage.expect("G27", "it lasts, on both sides", len(both := await alarmed()) == 2, [friend.name for friend in both])
        for friend in both:
            stage.expect("G27", "`doctor` exits 1", (await friend.run("doctor"))[0] == 1)
    book = await ada.logbook(cell)
    stage.expect("G27", "they are not spliced", "<first" not in book and "<second 1>" in book, book)


async def is_refused_by(stage, ours, theirs, number=0):
    ada, file = await stage.found(f"Ada{number}", binary=ours), stage.root / f"{number}.backup"
    await ada.run("backup", file)
    for what, command in (("invite", ["join", await ada.invite()]), ("backup", ["new", "--from", file])):
        stranger = Friend(stage, f"{what}{number}", theirs).start(*command)
        stage.expect("G20", f"another program refuses the {what}", await stranger.exit_code(20), stranger.log.read_text())
        stage.expect("G20", "and writes nothing", not (files := set(contents(stranger.folder)) - {"lock"}), files)
    await ada.leave()
    before, ada.binary = contents(ada.folder), theirs
    stage.expect("G20", "another program refuses the folder", await ada.start().exit_code(20), ada.log.read_text()[-300:])
    stage.expect("G20", "and to replace the backup from it", (await ada.run("backup", file))[0])
    stage.expect("G20", "and changes nothing", contents(ada.folder) == before)
    ada.binary = ours
    stage.expect("G20", "its own program plays on", await ada.start().plays())


@trial
async def other_formats_are_refused(stage):
    if not stage.other_binary:
        return stage.not_checked.append("G20, which takes a program of other formats in DRIFTMOOR_OTHER")
    for number, (ours, theirs) in enumerate(((stage.binary, stage.other_binary), (stage.other_binary, stage.binary))):
        await is_refused_by(stage, ours, theirs, number)


@trial
async def only_the_later_release_opens_the_others_files(stage):
    if not stage.earlier_binary:
        return stage.not_checked.append("G20 and O6 beside an earlier release, which takes DRIFTMOOR_EARLIER")
    await is_refused_by(stage, stage.binary, stage.earlier_binary)
    bo, file = await stage.found("Bo", binary=stage.earlier_binary), stage.root / "earlier.backup"
    await bo.do("gather", node=None)
    cell, items, invite = (await bo.write("<earlier>"))["cell"], await bo.items(), await bo.invite()
    await bo.run("backup", file)
    await bo.leave()
    heir = Friend(stage, "Heir")
    await heir.run("key", "import", given=(await bo.run("key", "export", "--anyway"))[1])
    bo.binary = stage.binary
    for what, friend, command in (("folder", bo, ["run"]), ("backup and key", heir, ["new", "--local", "--from", file])):
        is_whole = await friend.start(*command).plays() and await friend.items() == items and "<earlier>" in await friend.logbook(cell)
        stage.expect("O6", f"an earlier release's {what} can be opened", is_whole, friend.log.read_text()[-300:])
    stage.expect("O6", "and its invite admits a friend", await Friend(stage, "Cy").start("join", invite).plays())


@trial
async def one_folder_has_one_peer(stage):
    """Three found a world in one folder at once, and later three come back to it."""
    for number in range(5):
        ada = Friend(stage, f"Ada{number}")
        for command in (["new", "--local", "--sandbox"], ["run"]):
            processes = [ada.start(*command).process for _ in range(3)]
            plays = await ada.plays(20)
            await sleep(1)
            running = [process for process in processes if process.poll() is None]
            stage.expect("G12", f"one `{command[0]}` of three goes on", plays and len(running) == 1, ada.log.read_text()[-500:])
            for ada.process in running:
                await ada.end()

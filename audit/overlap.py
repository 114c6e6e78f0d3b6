#!/usr/bin/env python3
"""Overlapping and long faults on real peers under load, judged from what their clients sent and got.

Where run.py makes one fault and heals it, this lets faults land in one another, lasts long enough for thaws, takes a world from
large to small and back, and plays the larger game. After every heal each player must save, each cell must answer, and each
group must be whole.

Exits with 0 if every promise held, 1 if one did not, and 2 if the audit could not be done or a check examined nothing.
A seed fixes the scenes and their dice, but not the scheduling of real processes.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import asyncio
import os
import random
import shutil
import signal
import subprocess
import tempfile
from asyncio import sleep
from pathlib import Path

import record
import run
from overlapping import backups, comings, crashes, disks, orders, shortcuts, stretches, thaws, visitors  # noqa: F401 (they add to SCENES)
from overlapping.falsify import doctor
from overlapping.judge import judge
from overlapping.scene import SCENES
from overlapping.world import World
from world import Stuck, within


def thaw_option(options):
    """A program from before there was a choice always has thaws."""
    usage = subprocess.run([options.earlier or options.binary, "new", "--help"], capture_output=True, text=True).stdout
    return ["--thaws"] if options.thaws and "--thaws" in usage else []


async def play(world, options):
    usual = [name for name in SCENES if (name in visitors.SCENES) == bool(options.visitors)]
    schedule = options.scenes or random.Random(options.seed).sample(usual, len(usual))
    schedule = sorted(schedule, key=lambda name: (name != "earlier_folders", name != "rival_births"))  # These need a young world.
    world.recorder.note("run", seed=options.seed, peers=options.peers, thaws=options.thaws, schedule=schedule)
    world.peers.append(world.new_peer())
    world.peers[0].start("new", "--local", "--sandbox", f"--cells={options.cells}", *thaw_option(options))
    shared = await world.new_invite()
    while len(world.peers) < options.peers:
        await world.join(invite=shared if len(world.peers) >= options.peers - options.branch else None)
    world.network()
    await sleep(8)
    try:
        await world.settle()
        if options.visitors:
            await world.invite_visitors(options.visitors)
        for number, name in enumerate(schedule):
            if options.minutes and world.recorder.now() > 60 * options.minutes:
                break
            world.say(name)
            world.recorder.note("fault", name=name)
            rng = random.Random(f"{options.seed} {number}")
            await SCENES[name](world, rng)
            await world.heal(rng)
    except Stuck as why:
        world.recorder.note("stuck", why=str(why))
    players = [peer.player for peer in world.peers + world.visitors]
    for peer in world.everybody:
        peer.player.playing = False  # Also those whom a scene had set aside when it got stuck.
    await run.stop_playing(players, world.recorder)
    await run.read_back(players, world.recorder, options.cells)
    await within(20, asyncio.gather(*(player.ask("peek") for player in players)))
    for cell in range(options.cells):
        for chunk in (await world.peers[0].line.ask("audit", 2, cell=cell)).get("audit", {}).get("ledger", {}).get("terrain", ()):
            reply = await within(15, players[0].ask("read", cell=cell, hash=chunk["hash"])) or {}
            world.peers[0].tried("a settled patch of ground can be read", True, "data" in reply)


async def drive(options, root):
    recorder = record.Recorder(root / "logs.jsonl.gz")
    world = (visitors.VisitedWorld if options.visitors else World)(options, root, recorder)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, asyncio.current_task().cancel)
    jobs = (play(world, options), world.watch_processes(), world.watch_machine(), world.watch_status())
    tasks = [asyncio.create_task(job) for job in jobs]
    try:
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()
    finally:
        tasks += [task for peer in world.everybody for task in peer.player.tasks]
        for task in tasks:
            task.cancel()
        world.close()
        await asyncio.gather(*tasks, return_exceptions=True)
        recorder.close()
        (root / "logs.jsonl.gz").rename(root / "logs" / "record.jsonl.gz")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--peers", type=int, default=20)
    parser.add_argument("--cells", type=int, default=36)
    parser.add_argument("--always-on", type=int, default=0, metavar="N", help="so many peers run with --always-on")
    parser.add_argument("--rate", type=float, default=3, help="what each player does in a second")
    parser.add_argument("--lag", type=float, default=0, metavar="MS", help="the mean delay of a packet, which widens every race")
    parser.add_argument("--hidden", type=int, default=0, metavar="N", help="so many peers in four are behind a router")
    parser.add_argument("--branch", type=int, default=0, metavar="N", help="so many peers come by one invite")
    parser.add_argument("--visitors", type=int, default=0, metavar="N", help="so many more play through three of the peers, as doors")
    parser.add_argument("--peer-option", action="append", default=[], metavar="O", help="as in --peer-option=--max-upload=2mbit")
    parser.add_argument("--thaws", action="store_true", help="found the world with `new --thaws`")
    parser.add_argument("--scenes", nargs="+", choices=list(SCENES), metavar="S", help=f"default: each of {', '.join(SCENES)}")
    parser.add_argument("--minutes", type=float, help="begin no scene after this long")
    parser.add_argument("--binary", default=os.environ.get("DRIFTMOOR"), help="default: $DRIFTMOOR")
    parser.add_argument("--earlier", default=os.environ.get("DRIFTMOOR_EARLIER"), help="an earlier release, for `earlier_folders`")
    parser.add_argument("--mixed", type=int, default=0, metavar="N", help="so many peers in four run this program, the founder too, and the rest --next")
    parser.add_argument("--next", default=os.environ.get("DRIFTMOOR_NEXT"), help="driftmoor-next, for `release`")
    parser.add_argument("--sync", type=int, default=5, metavar="MS", help="what each sync takes beyond the disk's own time")
    parser.add_argument("--out", type=Path, help="keep the record and the peers' logs here")
    parser.add_argument("--check", type=Path, metavar="RECORD", help="judge a saved record again")
    parser.add_argument("--doctor", type=Path, metavar="RECORD", help="show that each check fails once this record is falsified")
    parser.add_argument("--then-doctor", action="store_true", help="do so with this run's record, if that is sound")
    options = parser.parse_args()
    if options.check or options.doctor:
        return judge(options.check) if options.check else doctor(options.doctor)
    if not options.binary:
        parser.error("name the peer's program in DRIFTMOOR")
    if options.mixed and not options.next:
        print("NOT CHECKED: two releases side by side, which takes --next")
        return 0
    if options.mixed:  # Only releases that differ in nothing but the game's rules play together.
        options.earlier, options.binary = options.binary, options.next
    if options.visitors or options.scenes and "earlier_folders" not in options.scenes and not options.mixed:
        options.earlier = None
    if options.visitors:
        visitors.enter_namespace()
    with tempfile.TemporaryDirectory(prefix="driftmoor-overlap-") as root:
        root = Path(root)
        try:
            asyncio.run(drive(options, root))
        finally:
            if options.out:
                shutil.copytree(root / "logs", options.out, dirs_exist_ok=True)
        path = root / "logs" / "record.jsonl.gz"
        return judge(path) or (doctor(path) if options.then_doctor else 0)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (KeyboardInterrupt, asyncio.CancelledError):
        sys.exit(130)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)

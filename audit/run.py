#!/usr/bin/env python3
"""Drives real Driftmoor peers through faults under load, and checks what their clients got against the promises.

Exits with 0 if every promise held, 1 if one did not, and 2 if the audit could not be done. See audit/PROMISES.md.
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
import urllib.request
from pathlib import Path

import check
import door
import proxy
import shedding  # noqa: F401 (it adds to FAULTS)
import small
import ws
from faults import FAULTS
from owners import LAST
from record import Recorder
from world import Stuck, World, within

REPOSITORY = Path(__file__).resolve().parent.parent
CALM_S = 10


async def knock(world):
    """The door to the API opens as the protocol says, and only so."""
    peer = world.peers[0]
    url, base = peer.url(), f"http://{peer.host}:{proxy.HTTP}"

    async def status(url, **headers):
        try:
            (await ws.connect(url, headers)).close()
            return 101
        except ws.Rejected as error:
            return error.status

    def get(path):
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(base + path, timeout=10) as reply:
            return reply.status

    for what, want, got in (
        ("a wrong token", 401, await status(url[:-4] + "zzzz")),
        ("a foreign Host", 403, await status(url, Host="example.com")),
        ("a foreign Origin", 403, await status(url, Origin="http://example.com")),
        ("its own Origin", 101, await status(url, Origin=base)),
        ("/healthz", 200, get("/healthz")),
        ("/metrics", 200, get("/metrics")),
        ("others' rights to api.url", 0, (peer.folder / "api.url").stat().st_mode & 0o77),
    ):
        world.recorder.note("knock", what=what, want=want, got=got)
    if peer.player.socket:
        peer.player.send({"type": "nonsense"})


async def stop_playing(players, recorder):
    """Play stops, and everybody retries once more."""
    for player in players:
        player.playing = False

    async def quiet():
        while any(player.under_way for player in players):
            await asyncio.sleep(0.1)

    await within(20, quiet())
    recorder.note("last_retries")
    for player in players:
        for action_id in sorted(player.in_doubt | set(player.decided[-45:]) | set(player.decided[:3])):
            player.retry(action_id)
            if len(player.under_way) >= 8:
                await within(20, quiet())
    await within(20, quiet())
    await asyncio.sleep(3)


async def read_back(players, recorder, cells):
    """Everybody looks; then every cell is audited and its logbook read."""

    async def insist(kind, **fields):
        for player in (random.Random(str(fields)).sample(players, len(players)) * 3)[:3]:
            reply = await within(15, player.ask(kind, **fields))
            if reply and reply["type"] == kind:
                return reply

    recorder.note("final", cells=cells)
    await within(15, asyncio.gather(*(player.ask("look") for player in players)))

    async def audit(cell):
        if reply := await insist("audit", cell=cell):
            view = reply["audit"]["view"]
            for chunk in filter(None, reply["audit"]["ledger"]["pages"] + [view["mural"]]):
                await insist("read", cell=cell, hash=chunk["hash"])

    await asyncio.gather(*map(audit, range(cells)))


async def calm(world, roams=True):
    """A while without faults. What a player does just after a crossing is not timed, and among quick players that is nearly all."""
    for peer in world.peers:
        peer.player.roams = roams
    world.recorder.note("calm")
    await asyncio.sleep(CALM_S)
    world.recorder.note("calm_over")
    for peer in world.peers:
        peer.player.roams = True


async def play(world, options):
    faults = small.FAULTS if world.is_small else FAULTS
    schedule = options.faults or sorted(random.Random(options.seed).sample(list(faults), len(faults)), key=LAST.__contains__)
    world.recorder.note("run", seed=options.seed, peers=options.peers, schedule=schedule)
    healed = True
    try:
        await world.add("new", "--local", "--sandbox", f"--cells={options.cells}")
        while len(world.peers) < options.peers:
            await world.add()
        await world.settle()
        await knock(world)
        await calm(world)
        await calm(world, roams=False)
        await world.settle()
        for number, name in enumerate(schedule):
            print(f"{world.recorder.now():7.1f} s  {name}", flush=True)
            world.recorder.note("fault", name=name)
            await faults[name](world, random.Random(f"{options.seed} {number}"))
            await world.settle()
    except Stuck as why:
        world.recorder.note("stuck", why=str(why))
        healed = False
    players = [peer.player for peer in world.peers]
    await stop_playing(players, world.recorder)
    await read_back(players, world.recorder, options.cells)
    if healed and not world.is_small:
        await door.try_everything(world)


async def drive(options, root):
    recorder = Recorder(root / "record.jsonl.gz")
    world = World(options.binary, root, recorder, options.seed, options.rate, options.peers in small.PEERS)
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        asyncio.get_running_loop().add_signal_handler(number, asyncio.current_task().cancel)
    tasks = [asyncio.create_task(job) for job in (play(world, options), world.watch_processes(), world.watch_machine())]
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--peers", type=int, default=16, choices=[*small.PEERS, *range(14, 41)], metavar="3..8 or 14..40")
    parser.add_argument("--cells", type=int, default=36)
    parser.add_argument("--rate", type=float, default=5, help="what each player does in a second (default 5)")
    parser.add_argument("--faults", nargs="+", metavar="F", help=f"default: all of {', '.join(FAULTS)}; "
                        f"or in a small world {', '.join(small.FAULTS)}")
    parser.add_argument("--binary", default=os.environ.get("DRIFTMOOR"), help="default: $DRIFTMOOR, or else build one")
    parser.add_argument("--out", type=Path, help="keep the record and logs here (default: out/audit-SEED, on a violation)")
    options = parser.parse_args()
    if unknown := set(options.faults or ()) - set(small.FAULTS if options.peers in small.PEERS else FAULTS):
        parser.error(f"a world of {options.peers} has no fault {', '.join(unknown)}")
    if not options.binary:
        if subprocess.run(["cargo", "build", "--release", "-p", "driftmoor"], cwd=REPOSITORY).returncode:
            return 2
        options.binary = REPOSITORY / "target/release/driftmoor"
    with tempfile.TemporaryDirectory(prefix="driftmoor-audit-") as root:
        root = Path(root)
        code = 2
        try:
            asyncio.run(drive(options, root))
            code = check.report(root / "record.jsonl.gz")
        except (KeyboardInterrupt, asyncio.CancelledError):
            code = 0  # Nothing is kept, unless that was asked for.
            raise
        finally:
            if code or options.out:
                out = options.out or REPOSITORY / "out" / f"audit-{options.seed}"
                shutil.copytree(root / "logs", out, dirs_exist_ok=True)
                shutil.copy(root / "record.jsonl.gz", out)
                print(f"The record and the peers' logs are in {out}")
        return code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (KeyboardInterrupt, asyncio.CancelledError):
        sys.exit(130)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)

#!/usr/bin/env python3
"""Half or more of a small world's disks are emptied or put back at one instant, in the middle of quick play.

Its groups have then lost their majority for good: nothing new may be saved or shown, and every view must be marked.
Such a world cannot be healed, so this is no scene of overlap.py.

Exits with 0 if every promise held, 1 if one did not, and 2 if the audit could not be done or a check examined nothing.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import asyncio
import os
import shutil
import tempfile
from asyncio import sleep
from pathlib import Path
from random import Random

import check
import record
import safety
import service
from faults import others, outage
from history import History
from overlapping.judge import load
from overlapping.peer import Peer
from overlapping.shortcuts import gather, press, voters_now
from overlapping.world import World

CELLS = 4
FROZEN_S = 16
CHECKS = [
    safety.no_majority_no_writes, safety.saved_means_saved, safety.one_history, safety.views_are_sums_of_events,
    safety.no_gaps, safety.never_backward, safety.unmarked_views_are_fresh, safety.outcomes_are_true,
    service.subscriptions_are_marked_stale,
]  # fmt: skip


def spoil(peer: Peer, how: str, rng: Random) -> None:
    peer.unsynced.forget()
    if how == "old":
        peer.restore(peer.old)
    else:
        peer.rejoins = how == "rejoin" and bool(peer.invite)
        peer.wipe(["key"] if peer.rejoins else ["key", "profile", "chunks"])
    if rng.random() < 0.5:
        peer.reboot()


async def chatter(peers: list[Peer]) -> None:
    """Talk that does not wait for its outcomes, which a frozen cell is slow to give."""
    while True:
        for peer in peers:
            peer.player.shout(peer.runs and len(peer.player.under_way) < 38)
        await sleep(0.07)


async def play(world: World, options: argparse.Namespace) -> None:
    rng = Random(options.seed)
    world.peers.append(world.new_peer())
    world.peers[0].start("new", "--local", "--sandbox", f"--cells={CELLS}")
    while len(world.peers) < options.peers:
        await world.join()
    world.network()
    await world.silent(range(CELLS), 20)
    await world.settle()
    cell = rng.randrange(CELLS)
    await gather(world.peers, cell)
    for peer in world.peers * (options.how == "old"):
        await world.keep_copy(peer)
    await sleep(6)
    await world.settle()
    first, *rest = await voters_now(world, cell, rng)
    victims = ([first, *rest] if options.coordinator else rest)[: options.lost or (options.peers + 1) // 2]
    world.recorder.note("fault", name=f"{options.how}: {' '.join(peer.name for peer in victims)}")
    for peer in world.peers:
        peer.player.stays = cell
    world.peers[0].player.tasks.append(asyncio.create_task(chatter(world.peers)))
    await press(world.peers, 1.5)
    for peer in victims:
        peer.stop()
    await asyncio.gather(*(peer.gone() for peer in victims))
    with outage(world, others(world, victims), *([peer] for peer in victims)):
        for peer in victims:
            spoil(peer, options.how, rng)
            await peer.back()
            await press(world.peers, rng.choice((0.001, 0.001, 0.3)))
        await press(world.peers, FROZEN_S / 2)
        survivor = rng.choice(others(world, victims))
        survivor.stop()
        await survivor.back()
        await press(world.peers, FROZEN_S / 2)
    for name, status in (await world.survey()).items():
        world.say(f"{name}{' (spoiled)' * any(p.name == name for p in victims)}: {[h['role'] for h in status['hosted']]}")


async def drive(options: argparse.Namespace, root: Path) -> None:
    recorder = record.Recorder(root / "record.jsonl.gz")
    world = World(options, root, recorder)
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


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--peers", type=int, choices=range(3, 9), default=3)
    parser.add_argument("--lost", type=int, metavar="N", help="how many disks are spoiled; default: half, rounded up")
    parser.add_argument("--how", choices=("empty", "rejoin", "old"), default="empty")
    parser.add_argument("--coordinator", action="store_true", help="that of the busy cell is among them")
    parser.add_argument("--lag", type=float, default=5, metavar="MS", help="the mean delay of a packet")
    parser.add_argument("--binary", default=os.environ.get("DRIFTMOOR"), help="default: $DRIFTMOOR")
    parser.add_argument("--out", type=Path, help="keep the record and the peers' logs here")
    parser.set_defaults(cells=CELLS, rate=5, sync=5, always_on=0, hidden=0, branch=0, mixed=0)
    parser.set_defaults(thaws=False, peer_option=[], earlier=None, next=None)
    options = parser.parse_args()
    if not options.binary:
        parser.error("name the peer's program in DRIFTMOOR")
    with tempfile.TemporaryDirectory(prefix="driftmoor-wipes-") as folder:
        root = Path(folder)
        asyncio.run(drive(options, root))
        if options.out:
            shutil.copytree(root / "logs", options.out, dirs_exist_ok=True)
            shutil.copy(root / "record.jsonl.gz", options.out)
        history = History(load(root / "record.jsonl.gz"))
    for note in history.notes["died"]:
        print(f"{note['peer']} ended unasked: {note['log']}")
    if check.judge(history, CHECKS) or history.notes["died"]:
        return 1
    return 0 if all(history.examined[it.__name__] for it in CHECKS) else 2


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:  # noqa: BLE001 (Python's own exit code would mean a violation)
        sys.excepthook(*sys.exc_info())
        sys.exit(2)

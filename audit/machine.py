#!/usr/bin/env python3
"""One machine's share of an audit over many machines, whose power somebody else cuts. See journal/power-loss.md.

`play` runs a peer and a player, until the power fails. Run it again after each cut: the player remembers what it had
seen and sent, and retries. On SIGUSR1 it stops playing, and leaves the peer up. On SIGTERM both end.
`read-back`, on any one machine once all have stopped playing, audits every cell and reads every logbook.

Each run writes a record of its own, for `merge.py`. Keep them where the cut loses nothing, such as on a network share.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import asyncio
import itertools
import signal
import time
from pathlib import Path

import player
import record
from mirror import split
from run import read_back, stop_playing
from world import spawn, within

MOST_MACHINES = 100
STATUS_EVERY_S = 1


class LocalPeer:
    def __init__(self, name, folder):
        self.name, self.folder = name, folder

    def url(self):
        if not (url := (self.folder / "api.url").read_text().strip()):
            raise FileNotFoundError("api.url is still being written")
        return url


def recall(client, paths):
    """Gives the client what it had seen, and the actions that it had sent, in the last run in which it connected."""
    runs = (record.load_lasting(path) for path in sorted(paths, reverse=True))
    for entry in next((run for run in runs if any(e["k"] == "sent" for e in run)), ()):
        m = entry.get("m", {"type": None})
        if m["type"] == "subscribe":
            for seen in m.get("seen", ()):
                client._saw(seen["cell"], seen["version"])
        elif m["type"] == "act":
            client.actions[m["id"]] = m["action"]
            client.in_doubt.add(m["id"])
        elif m["type"] == "outcome":
            client._outcome(m["id"], split(m["outcome"])[0])
        elif "scene" in m:
            client._saw(m["scene"]["cell"], m["scene"]["version"])
        elif m.get("events"):
            client._saw(m["cell"], m["events"][-1]["version"])


async def watch(client, process, recorder):
    """Prints which cells the peer coordinates, so that a cut can be aimed. Returns if the peer exits."""
    shown = None
    while process.poll() is None:
        for task in client.tasks:
            if task.done():
                task.result()
        if (reply := await within(5, client.ask("status"))) and "status" in reply:
            led = sorted(h["cell"] for h in reply["status"]["hosted"] if h["role"] == "coordinator")
            if led != shown:
                print("coordinates", *(shown := led), flush=True)
        await asyncio.sleep(STATUS_EVERY_S)
    recorder.note("died", peer=client.peer.name, code=process.returncode)


async def play(options, name, recorder, earlier):
    # Unique in the world, and higher than in any earlier run, at up to a thousand actions a second.
    player.action_ids = itertools.count(time.time_ns() // 10**6 * MOST_MACHINES + options.number, MOST_MACHINES)
    recorder.note("start", peer=name)
    process = spawn([*options.peer, f"--dir={options.dir}"], stdout=sys.stderr)
    client = player.Player(LocalPeer(name, options.dir), recorder, len(earlier), options.rate)
    recall(client, earlier)
    enough = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, enough.set)
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)

    async def finish():
        await enough.wait()
        await stop_playing([client], recorder)
        recorder.note("stopped", peer=name)
        print("stopped playing", flush=True)

    finishing = asyncio.create_task(finish())
    try:
        await watch(client, process, recorder)
    finally:
        finishing.cancel()
        process.terminate()
        process.wait()


async def read(options, name, recorder, _):
    client = player.Player(LocalPeer(name, options.dir), recorder, 0, 1)
    client.playing = False
    while not client.world:
        await asyncio.sleep(0.1)
    await read_back([client], recorder, client.world["cells"])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--dir", type=Path, required=True, help="the peer's data folder")
    parser.add_argument("--records", type=Path, required=True, help="a folder that a power cut does not touch")
    jobs = parser.add_subparsers(dest="job", required=True)
    playing = jobs.add_parser("play")
    playing.add_argument("--number", type=int, required=True, choices=range(MOST_MACHINES), metavar="N", help="this machine's")
    playing.add_argument("--rate", type=float, default=15, help="what the player does in a second (default 15)")
    playing.add_argument("peer", nargs="+", help="after --, the peer's command, such as: driftmoor run")
    jobs.add_parser("read-back")
    options = parser.parse_args()
    job, name = (play, f"m{options.number}") if options.job == "play" else (read, "reader")
    options.records.mkdir(parents=True, exist_ok=True)
    earlier = list(options.records.glob(f"{name}-*.jsonl.gz"))
    recorder = record.LastingRecorder(options.records / f"{name}-{time.time_ns()}.jsonl.gz")
    try:
        asyncio.run(job(options, name, recorder, earlier))
    except (KeyboardInterrupt, asyncio.CancelledError):
        pass


if __name__ == "__main__":
    main()

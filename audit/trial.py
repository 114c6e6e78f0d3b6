#!/usr/bin/env python3
"""Runs the trials: short stories among a few real peers, each aimed at promises that random play does not reach.

Exits with 0 if every promise held, 1 if one did not, and 2 if a trial could not be played to its end.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import asyncio
import os
import shutil
import signal
import tempfile
import time
import traceback
from collections import Counter
from pathlib import Path

from trials import backups, clients, excesses, folders, game, invitations, launcher, patches, secrets_and_bugs, successors, votes  # noqa: F401 (they add to TRIALS)
from trials.stage import TRIALS, Stage


async def play(name, options, turns):
    """The trial's cases, and whether it came to its end."""
    async with turns:
        with tempfile.TemporaryDirectory(prefix="driftmoor-trial-") as root:
            stage = Stage(Path(root), options.binary, options.other, options.earlier, options.next, f"{options.seed} {name}")
            began, trouble = time.monotonic(), None
            try:
                await TRIALS[name](stage)
            except Exception:
                trouble = traceback.format_exc(limit=-4)
            finally:
                await stage.close()
            broken = [case for case in stage.cases if not case[2]]
            verdict = f"{len(broken)} VIOLATED" if broken else "COULD NOT BE DONE" if trouble else "held"
            print(f"{name:44} {len(stage.cases):4} examined in {time.monotonic() - began:3.0f} s  {verdict}")
            for promise, what, _, seen in broken[:8]:
                print(f"  * {promise}: not so that {what}: {str(seen)[:500]}")
            for what in stage.not_checked:
                print(f"  NOT CHECKED: {what}")
            print(trouble or "", end="", flush=True)
            if options.out and (broken or trouble):
                (options.out / name).mkdir(parents=True, exist_ok=True)
                for log in stage.root.glob("*.log"):
                    shutil.copy(log, options.out / name)
            return stage.cases, not trouble


async def play_all(options):
    turns = asyncio.Semaphore(options.jobs)
    results = await asyncio.gather(*(play(name, options, turns) for name in options.trials or TRIALS))
    counts = Counter((promise, holds) for cases, _ in results for promise, _, holds, _ in cases)
    print()
    for promise in sorted({promise for promise, _ in counts}, key=lambda promise: (promise[0], int(promise[1:]))):
        print(f"{promise:4} held in {counts[promise, True]}" + f", broken in {counts[promise, False]}" * bool(counts[promise, False]))
    return 1 if any(not holds for _, holds in counts) else 0 if all(is_done for _, is_done in results) else 2


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trials", nargs="*", metavar="TRIAL", help=f"default: each of {', '.join(TRIALS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3, help="how many trials run side by side (default 3)")
    parser.add_argument("--binary", default=os.environ.get("DRIFTMOOR"), help="default: $DRIFTMOOR")
    parser.add_argument("--other", default=os.environ.get("DRIFTMOOR_OTHER"), help="one of other formats; default: $DRIFTMOOR_OTHER")
    parser.add_argument("--earlier", default=os.environ.get("DRIFTMOOR_EARLIER"), help="an earlier release; default: $DRIFTMOOR_EARLIER")
    parser.add_argument("--next", default=os.environ.get("DRIFTMOOR_NEXT"), help="driftmoor-next; default: $DRIFTMOOR_NEXT")
    parser.add_argument("--out", type=Path, help="keep the logs of the trials that fail here")
    options = parser.parse_args()
    if not options.binary:
        parser.error("name the peer's program in DRIFTMOOR")
    if unknown := set(options.trials) - set(TRIALS):
        parser.error(f"there is no trial {', '.join(unknown)}")
    if signal.getsignal(signal.SIGHUP) == signal.SIG_IGN:  # As under nohup, which a launcher must not inherit.
        signal.signal(signal.SIGHUP, lambda *_: None)
    return asyncio.run(play_all(options))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except KeyboardInterrupt:
        sys.exit(130)

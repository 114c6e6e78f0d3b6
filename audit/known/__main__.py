"""Plays the known issues side by side. Exits with 0 only if each shows its bug. In audit/: python3 -m known PROGRAM"""

import argparse
import asyncio
import random
import sys
import tempfile
import time
import traceback
from pathlib import Path

from trials.stage import Stage

from . import ISSUES, commands  # noqa: F401 (it adds to ISSUES)

# A limit on hanging. The slowest takes about two minutes on a busy machine.
PATIENCE_S = 340


async def shows(name, program, net):
    with tempfile.TemporaryDirectory(prefix="driftmoor-known-") as root:
        stage, began, symptom = Stage(Path(root), program, None, None, name), time.monotonic(), None
        stage.net = net
        try:
            symptom = await asyncio.wait_for(ISSUES[name](stage), PATIENCE_S)
            verdict = (
                f"BUG: {symptom}" if symptom else "MENDED: make it an ordinary test, and take its issue off the page"
            )
        except Exception:  # noqa: BLE001 (it fails the run, once the others have ended)
            verdict = f"NO SCENE\n{traceback.format_exc()}"
        finally:
            await stage.close()
    print(f"{time.monotonic() - began:3.0f} s  {name}  {verdict}", flush=True)
    return bool(symptom)


async def all_show(names, program):
    # Each has loopback addresses of its own.
    net = f"127.{random.randrange(64, 250)}"
    return all(await asyncio.gather(*(shows(name, program, f"{net}.{n}") for n, name in enumerate(names))))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("program", type=Path, help="driftmoor, with its page built in, and with marbles beside it")
parser.add_argument("names", nargs="*", metavar="NAME", help=f"default: each of {', '.join(ISSUES)}")
options = parser.parse_args()
sys.exit(not asyncio.run(all_show(options.names or ISSUES, options.program.resolve())))

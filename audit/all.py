#!/usr/bin/env python3
"""Runs the whole audit: single faults, overlapping faults in worlds with thaws and without, and the trials.

Exits with 0 if every promise held, 1 if one did not, and 2 if a part could not be done. See audit/PROMISES.md.
"""

import sys

sys.dont_write_bytecode = True

import argparse
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from run import REPOSITORY
from world import spawn

AMONG_FRIENDS = ["volley", "chaos", "shrink_and_grow", "last_one_returns", "mass_goodbye", "killed_in_goodbye", "restart_storm"]
PARTS = {
    "overlap": ["overlap.py"],
    "overlap-thaws": ["overlap.py", "--thaws"],
    "single": ["run.py"],
    "trials": ["trial.py"],
    "overlap-small": ["overlap.py", "--peers=6", "--cells=16", "--lag=10", "--then-doctor", "--scenes", *AMONG_FRIENDS],
    "overlap-disks": ["overlap.py", "--peers=6", "--cells=16", "--scenes", "founders_disk", "disk_of_two", "disk_of_three", "disk_of_four"],
    "overlap-branch": ["overlap.py", "--peers=14", "--branch=12", "--always-on=2", "--scenes", "volley", "mass_goodbye", "late_removal"],
    "overlap-mixed": ["overlap.py", "--peers=8", "--cells=16", "--lag=10", "--mixed=2", "--scenes", "patches", "shuttles", *AMONG_FRIENDS],
    "single-small": ["run.py", "--peers=4", "--cells=16", "--rate=15"],
    "visitors": ["overlap.py", "--peers=7", "--cells=16", "--visitors=6"],
}
VERDICTS = {0: "held", 1: "VIOLATED"}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="default: a fresh one")
    parser.add_argument("--parts", nargs="+", choices=list(PARTS), default=list(PARTS))
    parser.add_argument("--jobs", type=int, default=3, help="how many parts run side by side (default 3)")
    parser.add_argument("--binary", default=os.environ.get("DRIFTMOOR"), help="default: $DRIFTMOOR, or else build one")
    parser.add_argument("--out", type=Path, help="for each part's report, record and logs (default: out/audit-SEED)")
    options = parser.parse_args()
    if not options.binary:
        if subprocess.run(["cargo", "build", "--release", "-p", "driftmoor"], cwd=REPOSITORY).returncode:
            return 2
        options.binary = REPOSITORY / "target/release/driftmoor"
    out = options.out or REPOSITORY / "out" / f"audit-{options.seed}"
    out.mkdir(parents=True, exist_ok=True)
    print(f"Seed {options.seed}. The reports are in {out}", flush=True)
    children = []

    def run_part(name):
        (script, *arguments), began = PARTS[name], time.monotonic()
        common = [f"--seed={options.seed + list(PARTS).index(name)}", f"--binary={options.binary}", f"--out={out / name}"]
        with open(out / f"{name}.txt", "w") as report:
            child = spawn([sys.executable, "-u", Path(__file__).parent / script, *common, *arguments], stdout=report, stderr=report)
        children.append(child)
        code = child.wait()
        lines = [f"{name:14} {VERDICTS.get(code, 'COULD NOT BE DONE')} in {(time.monotonic() - began) / 60:.0f} min"]
        said = (out / f"{name}.txt").read_text().splitlines()
        lines += [f"    {line[:200]}" for line in said if any(word in line for word in ("VIOLATED", "excused by", "NOT CHECKED", "COULD NOT", "MISSED"))]
        print("\n".join(lines), flush=True)
        return code

    with ThreadPoolExecutor(options.jobs) as pool:
        try:
            codes = list(pool.map(run_part, options.parts))
        except KeyboardInterrupt:
            pool.shutdown(wait=False, cancel_futures=True)
            for child in children:
                child.send_signal(signal.SIGINT)
            return 130
    return 1 if 1 in codes else 2 if any(codes) else 0


if __name__ == "__main__":
    sys.exit(main())

"""Real peers on loopback, each with a player, behind the proxy; and the ways to hurt one."""

import asyncio
import contextlib
import ctypes
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import proxy
from player import Player, action_ids

VOTERS = 9
# The documents put no limit on resuming or on repair. This is the audit's, and several times what either takes.
RECOVERY_S = 60
PR_SET_PDEATHSIG = 1
prctl = ctypes.CDLL(None).prctl


class Stuck(Exception):
    """The world did not recover, so more faults would go beyond what it promises to survive."""


def spawn(command, **streams):
    """A child that Ctrl-C passes by, and that dies with the audit even if that is killed. SIGXFSZ stays ignored."""
    return subprocess.Popen(
        command,
        start_new_session=True,
        restore_signals=False,
        preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGKILL),
        **streams,
    )


async def within(seconds, future):
    try:
        return await asyncio.wait_for(future, seconds)
    except asyncio.TimeoutError:
        return None


class Peer:
    def __init__(self, world, number):
        self.world, self.name, self.host = world, f"p{number}", f"{world.net}.{number}"
        self.folder, self.marks = world.root / self.name, world.root / f"{self.name}.marks"
        self.log = world.root / "logs" / f"{self.name}.log"
        self.process, self.advertises, self.always_on = None, True, world.is_small and number == 1
        self.player = self.new_player()

    def new_player(self):
        return Player(self, self.world.recorder, self.world.seed, self.world.rate)

    def url(self):
        url = (self.folder / "api.url").read_text().strip()
        if not url:
            raise FileNotFoundError("api.url is still being written")
        return url

    def note(self, kind, **fields):
        self.world.recorder.note(kind, peer=self.name, **fields)

    def tried(self, what, want, got):
        self.note("tried", what=what, want=want, got=got)

    async def command(self, *words, given="", exits=None):
        """Runs the command line on this folder, and returns what it printed. `exits` are the codes that it may end with."""
        command = [self.world.binary, f"--dir={self.folder}", *words]
        done = await asyncio.to_thread(subprocess.run, command, input=given, capture_output=True, text=True, timeout=RECOVERY_S)
        if exits:
            got = done.returncode in exits or f"{done.returncode}, {done.stderr[-200:]}"
            self.tried(f"`{' '.join(words)}` exits with one of {exits}", True, got)
        return done.stdout

    def files(self):
        """(path, stat) of the folder and all in it, but for what the peer removes meanwhile."""
        for path in [self.folder, *self.folder.rglob("*")]:
            with contextlib.suppress(FileNotFoundError):
                yield path, path.stat()

    def folder_size(self):
        """A file counts for its length or for its blocks, whichever is less."""
        return sum(min(stat.st_size, 512 * stat.st_blocks) for path, stat in self.files() if not path.is_dir())

    def addresses(self):
        ports = {"listen": proxy.LISTEN, "advertise": proxy.PUBLIC, "http": proxy.HTTP}
        return [f"--{option}={self.host}:{port}" for option, port in ports.items() if self.advertises or option != "advertise"]

    def start(self, *command, options=()):
        """With no command it comes back, on the addresses that it is to remember."""
        command = [*command, *self.addresses()] if command else ["run"]
        self.marks.mkdir(exist_ok=True)
        self.note("start", command=command[0])
        with open(self.log, "a") as log:
            print(f"--- started at {self.world.recorder.now()} s", file=log, flush=True)
            options = [*options, f"--dir={self.folder}", f"--marks={self.marks}", f"--state={self.marks}",
                       "--log-format=json", "--map-port=never", "--dht=off", "--lan=off", *["--always-on"] * self.always_on]
            self.process = spawn([self.world.binary, *command, *options], stdout=subprocess.DEVNULL, stderr=log)

    def send_signal(self, number):
        if self.process:
            self.process.send_signal(number)
            self.note("signal", signal=number.name)

    async def end(self, number=signal.SIGKILL):
        self.send_signal(number)
        process, self.process = self.process, None
        self.world.ending.append(process)
        deadline = time.monotonic() + 10
        while process and process.poll() is None:
            if time.monotonic() > deadline:
                process.kill()
            await asyncio.sleep(0.01)
        self.note("ended")

    def reboot(self):
        self.note("disk", what="marks lost")
        shutil.rmtree(self.marks)

    def wipe(self, keep):
        self.note("disk", what=f"wiped but for {keep}")
        for path in self.folder.iterdir():
            if path.name not in keep:
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    async def copy_to(self, folder):
        """The folder as it was at one instant."""
        self.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("api.url"))
        self.send_signal(signal.SIGCONT)

    def restore(self, backup):
        self.note("disk", what="old backup")
        shutil.rmtree(self.folder)
        backup.rename(self.folder)

    def flip(self, path, rng):
        data = bytearray(path.read_bytes())
        if used := len(data.rstrip(b"\0")):
            offset = rng.randrange(used)
            data[offset] ^= 1 << rng.randrange(8)
            path.write_bytes(data)
            self.note("disk", what=f"flipped a bit at {offset} of {used} in {path.name}")

    def fill_disk(self, full):
        if self.process:
            self.note("disk", what="full" if full else "has room")
            hard = resource.getrlimit(resource.RLIMIT_FSIZE)[1]
            resource.prlimit(self.process.pid, resource.RLIMIT_FSIZE, (0 if full else hard, hard))


class World:
    def __init__(self, binary, root, recorder, seed, rate, is_small=False):
        self.is_small = is_small
        self.binary, self.root, self.recorder, self.seed, self.rate = binary, Path(root), recorder, seed, rate
        # Addresses of its own, whatever the seed, so that audits can run side by side.
        self.net = f"127.{random.SystemRandom().randrange(64, 250)}.{random.SystemRandom().randrange(250)}"
        self.peers, self.everybody, self.ending, self.groups = [], [], [], {}
        self.overseas = []  # The peers that are an ocean away from the rest.
        (self.root / "logs").mkdir()
        command = [sys.executable, "-B", proxy.__file__, self.net, str(seed)]
        self.proxy = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.proxy.stdout.readline()

    def close(self):
        for process in filter(None, [p.process for p in self.everybody] + self.ending + [self.proxy]):
            process.kill()
            process.wait()

    def _order(self, **order):
        self.proxy.stdin.write(json.dumps(order).encode() + b"\n")
        self.proxy.stdin.flush()
        return json.loads(self.proxy.stdout.readline())

    def uploaded(self, peer):
        return self._order().get(peer.host, 0)

    def network(self, cuts=(), noise=0, hidden=(), lags=None):
        """`cuts` are pairs (from, to) of peers, and `lags` the seconds that a peer's line takes. In force on return."""
        lags = {p.host: seconds for p, seconds in (lags or {}).items()}
        self._order(cuts=[(a.host, b.host) for a, b in cuts], noise=noise, hidden=[p.host for p in hidden], lags=lags,
                    overseas=[p.host for p in self.overseas])  # fmt: skip
        cuts = [f"{a.name}>{b.name}" for a, b in cuts]
        self.recorder.note("network", cuts=cuts, noise=noise, hidden=[p.name for p in hidden], lags=lags)

    def new_peer(self):
        self.everybody.append(Peer(self, len(self.everybody) + 1))
        return self.everybody[-1]

    async def invite(self, rng):
        for _ in range(100):
            running = [p for p in self.peers if p.process and p.player.mirror]
            reply = running and await within(6, rng.choice(running).player.ask("invite"))
            if reply and "invite" in reply:
                return reply["invite"]
            await asyncio.sleep(0.2)
        raise Stuck("nobody gives an invite")

    async def add(self, *command):
        peer = self.new_peer()
        peer.start(*command or ("join", await self.invite(random.Random(len(self.everybody)))))
        self.peers.append(peer)

    async def statuses(self):
        replies = await asyncio.gather(*(within(2, p.player.ask("status")) for p in self.peers if p.process))
        return [reply["status"] for reply in replies if reply and "status" in reply]

    async def _unwell(self):
        """Why not every group is whole, by what all its voters say. Keeps `groups`, coordinator first."""
        statuses = await self.statuses()
        if len(statuses) < len(self.peers):
            return ["not every peer gives its status"]
        hosted = {(s["peer"], h["cell"]): h for s in statuses for h in s["hosted"]}
        leading = sorted((h for h in hosted.values() if h["role"] == "coordinator"), key=lambda h: h["epoch"])
        groups = {h["cell"]: h for h in leading}
        cells = {cell for (_, cell), h in hosted.items() if h["voters"]}
        why = [f"cell {cell} has no coordinator" for cell in cells - set(groups)]
        by_key = {p.player.key: p for p in self.peers}
        for cell, h in groups.items():
            roles = [hosted.get((voter, cell), {}).get("role") for voter in h["voters"]]
            if len(roles) != min(VOTERS, len(self.peers)) or h["learners"] or not set(roles) <= {"coordinator", "follower"}:
                why.append(f"cell {cell} has voters that are {roles}, and {len(h['learners'])} learners")
        if not why:
            first = {cell: sorted(h["voters"], key=lambda v: v != h["coordinator"]) for cell, h in groups.items()}
            self.groups = {cell: [by_key[voter] for voter in voters] for cell, voters in first.items()}
        return why

    async def settle(self):
        """Waits until every player has saved a new action and every group is whole."""
        since, deadline = next(action_ids), time.monotonic() + RECOVERY_S
        self.recorder.note("healed", peers=[p.name for p in self.peers])
        while True:
            await asyncio.sleep(1)
            why = [f"{p.name} has saved nothing" for p in self.peers if p.player.last_saved < since]
            if not why or time.monotonic() > deadline:
                why += await self._unwell()
            if not why:
                return self.recorder.note("settled")
            if time.monotonic() > deadline:
                raise Stuck("; ".join(why))

    async def watch_processes(self):
        while True:
            await asyncio.sleep(0.2)
            for peer in self.everybody:
                if peer.process and peer.process.poll() is not None:
                    peer.note("died", code=peer.process.returncode, log=peer.log.read_text(errors="replace")[-600:])
                    peer.process = None
                for task in peer.player.tasks:
                    if task.done() and not task.cancelled():
                        task.result()

    async def watch_machine(self):
        """Notes when the machine itself stalls, on its CPU or its disk, so that the peers are not blamed for it."""
        with open(self.root / "probe", "wb", buffering=0) as probe:
            while True:
                began = self.recorder.now()
                await asyncio.sleep(0.05)
                os.pwrite(probe.fileno(), b"x", 0)
                await asyncio.to_thread(os.fsync, probe.fileno())
                if self.recorder.now() - began > 0.1:
                    self.recorder.note("stall", since=began + 0.05)

"""What a trial is played on: a few real peers on loopback, and a list of what was expected of them."""

import asyncio
import base64
import random
import shutil
import signal
import subprocess
import time
from asyncio import sleep

from line import Line
from mirror import split
from world import RECOVERY_S, Stuck, spawn, within

TRIALS = {}
CELLS = 9
GOODBYE_S = 25  # A goodbye may stay for twenty seconds while a group needs its vote.


def trial(function):
    TRIALS[function.__name__] = function
    return function


async def until(seconds, test):
    """The first true result of an async test, or its last."""
    deadline = time.monotonic() + seconds
    while not (result := await test()) and time.monotonic() < deadline:
        await sleep(0.2)
    return result


def writing(text):
    return {"write": {"data": base64.b64encode(text.encode()).decode()}}


def contents(folder):
    return {str(path.relative_to(folder)): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


class Friend:
    """A peer on a machine of its own, and its owner."""

    def __init__(self, stage, name, binary=None):
        self.stage, self.name, self.binary = stage, name, binary or stage.binary
        self.host = f"{stage.net}.{len(stage.friends) + 1}"
        self.listen = None  # Unless it is port 4100 of its host.
        self.folder, self.marks, self.state, self.log = (stage.root / f"{name}{end}" for end in ("", ".marks", ".state", ".log"))
        self.process, self.key, self.options, self.line = None, None, [], self.new_line()
        stage.friends.append(self)

    def new_line(self):
        self.stage.lines.append(Line(self.folder))
        return self.stage.lines[-1]

    def places(self):
        return [f"--marks={self.marks}", f"--state={self.state}", f"--name={self.name}",
                f"--listen={self.listen or self.host + ':4100'}", f"--http={self.host}:4102", "--dht=off", "--lan=off", "--map-port=never"]  # fmt: skip

    def start(self, *command, under=()):
        options = [f"--dir={self.folder}", *self.places()]
        with open(self.log, "a") as log:
            self.process = spawn([*under, self.binary, *map(str, command or ["run"]), *options, *self.options], stdout=log, stderr=log)
        self.stage.processes.append(self.process)
        return self

    async def exit_code(self, seconds):
        """None if it still runs."""
        deadline = time.monotonic() + seconds
        while self.process.poll() is None and time.monotonic() < deadline:
            await sleep(0.02)
        return self.process.poll()

    async def end(self, number=signal.SIGKILL):
        self.process.send_signal(number)
        if await self.exit_code(GOODBYE_S) is None:
            self.stage.expect("G14", f"{self.name}'s goodbye ends", False)
            await self.end()

    async def leave(self):
        await self.end(signal.SIGTERM)

    def reboot(self):
        shutil.rmtree(self.marks, ignore_errors=True)

    def keep_only_key(self):
        for path in self.folder.iterdir():
            if path.name != "key":
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    def copy_to(self, folder):
        shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(self.folder, folder, ignore=shutil.ignore_patterns("api.url"))
        return folder

    def restore(self, copy):
        shutil.rmtree(self.folder)
        shutil.copytree(copy, self.folder)

    async def run(self, *words, given=""):
        """A command's exit code, and what it printed."""
        command = [self.binary, f"--dir={self.folder}", *map(str, words)]
        done = await asyncio.to_thread(subprocess.run, command, input=given, capture_output=True, text=True, timeout=120)
        return done.returncode, (done.stdout + done.stderr).strip()

    async def ask(self, kind, **fields):
        reply = await self.line.insist(kind, RECOVERY_S, **fields)
        if not reply:
            raise Stuck(f"{self.name} gets no answer to {kind} {fields}")
        return reply

    async def status(self):
        return (await self.ask("status"))["status"]

    async def scene(self):
        return (await self.ask("look"))["scene"]

    async def invite(self, **options):
        return (await self.ask("invite", options=options))["invite"]

    async def is_in_state(self, state, seconds=RECOVERY_S):
        async def test():
            return (await self.line.ask("status", 3)).get("status", {}).get("admission", {}).get("state") == state

        return await until(seconds, test)

    async def act(self, action, seconds=RECOVERY_S):
        """Tries as the protocol says until the action is saved or against the rules. Returns the last (outcome, fields)."""
        deadline, outcome, request = time.monotonic() + seconds, ("refused", {}), {}
        while outcome[0] in ("refused", "unknown") and time.monotonic() < deadline:
            request = {"id": time.time_ns() // 1000} if outcome[0] == "refused" else {**request, "retry": True}
            if self.line.socket:
                outcome = split((await self.line.ask("act", action=action, **request)).get("outcome", "unknown"))
            await sleep(0 if outcome[0] == "saved" else 0.1)
        return outcome

    async def do(self, name, /, **fields):
        """An action that only sets the scene."""
        if (outcome := await self.act({name: fields}))[0] != "saved":
            raise Stuck(f"{self.name} cannot {name} {fields}: {outcome}")
        return outcome[1]

    async def write(self, text):
        return await self.do("write", **writing(text)["write"])

    async def plays(self, seconds=RECOVERY_S):
        return (await self.act({"say": {"text": "hello"}}, seconds))[0] == "saved"

    async def sail(self, cell):
        async def is_there():
            return (await self.scene())["cell"] == cell

        if not await is_there():
            await self.do("sail", cell=cell)
            await until(RECOVERY_S, is_there)

    async def items(self, kind=None):
        return sorted(item["id"] for item in (await self.scene())["satchel"]["items"] if kind in (None, item["kind"]))

    async def logbook(self, cell):
        ledger = (await self.ask("audit", cell=cell))["audit"]["ledger"]
        pages = [(await self.ask("read", cell=cell, hash=page["hash"]))["data"] for page in ledger["pages"]]
        return b"".join(map(base64.b64decode, [*pages, ledger["open_page"]])).decode(errors="replace")


class Stage:
    def __init__(self, root, binary, other_binary, earlier_binary, next_binary, seed):
        self.root, self.binary, self.rng = root, binary, random.Random(seed)
        self.other_binary, self.earlier_binary, self.next_binary = other_binary, earlier_binary, next_binary
        self.net = f"127.{random.SystemRandom().randrange(64, 250)}.{random.SystemRandom().randrange(250)}"
        self.friends, self.processes, self.lines, self.cases, self.not_checked = [], [], [], [], []

    def expect(self, promise, what, holds, seen=""):
        """One case of a promise, which goes by its id in FROZEN-PROMISES.md."""
        self.cases.append((promise, what, bool(holds), seen))
        return holds

    async def found(self, name, *options, always_on=False, binary=None):
        founder = Friend(self, name, binary)
        founder.options = ["--always-on"] * always_on
        founder.start("new", "--local", *(options or ["--sandbox", f"--cells={CELLS}"]))
        return await self._playing(founder)

    async def join(self, name, maker):
        return await self._playing(Friend(self, name).start("join", await maker.invite(label=name)))

    async def _playing(self, friend):
        if not await friend.plays():
            raise Stuck(f"{friend.name} cannot play: {friend.log.read_text()[-300:]}")
        friend.key = (await friend.status())["peer"]
        return friend

    async def world(self, size, always_on=False):
        """Friends of the founder, who all hold every cell."""
        friends = [await self.found("Ada", always_on=always_on)]
        friends += await asyncio.gather(*(self.join(name, friends[0]) for name in "Bo Cy Di Ed Flo Gus Hal".split()[: size - 1]))
        await self.whole(friends)
        return friends

    async def whole(self, friends):
        async def is_whole():
            hosted = [h for friend in friends for h in (await friend.status())["hosted"]]
            members = lambda h: h["voters"] + h["learners"] * (len(friends) < 3)
            leaders = [h for h in hosted if h["role"] == "coordinator"]
            keys = {friend.key for friend in friends}
            return len(hosted) == len(leaders) * len(friends) and all(keys <= set(members(h)) for h in leaders)

        if not await until(RECOVERY_S, is_whole):
            raise Stuck("the groups are not whole")

    async def close(self):
        for line in self.lines:
            line.task.cancel()
            if line.socket:
                line.socket.close()
        for process in self.processes:
            process.kill()
            process.wait()
        await within(5, asyncio.gather(*(line.task for line in self.lines), return_exceptions=True))

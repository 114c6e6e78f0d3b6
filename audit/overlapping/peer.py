"""A peer that can be hurt again before it has got over the last time."""

import asyncio
import os
import subprocess
import time
from asyncio import sleep
from signal import SIGCONT, SIGKILL, SIGSTOP

import world as audit_world
from line import Line
from world import spawn

from .game import Player
from .power import Unsynced


class Peer(audit_world.Peer):
    def __init__(self, world, number):
        super().__init__(world, number)
        self.always_on, self.advertises = number <= world.always_on, number == 1 or number % 4 >= world.hidden
        self.state, self.old, self.line = world.root / f"{self.name}.state", None, Line(self.folder)
        self.paused, self.leaving, self.invite, self.rejoins = False, None, None, False
        self.binary, self.unsynced = world.binary, Unsynced(self.folder)
        self.player.tasks.append(self.line.task)

    def new_player(self):
        return Player(self, self.world.recorder, self.world.seed, self.world.rate)

    def start(self, *command, options=()):
        command = command or (("join", self.invite) if self.rejoins else ())
        command, self.rejoins = [*command, *self.addresses(), f"--name={self.name}"] if command else ["run", *self.addresses()], False
        self.marks.mkdir(exist_ok=True)
        self.note("start", command=command[0])
        self.player.held_since = None
        with open(self.log, "a") as log:
            print(f"--- started at {self.world.recorder.now()} s", file=log, flush=True)
            options = [*options, *self.world.options, f"--dir={self.folder}", f"--marks={self.marks}", f"--state={self.state}", "--log-format=json",
                       "--map-port=never", "--dht=off", "--lan=off", *["--always-on"] * self.always_on]  # fmt: skip
            environment = {**os.environ, **self.unsynced.environment(self.world.sync_ms)}
            self.process = spawn([self.binary, *command, *options], stdout=subprocess.DEVNULL, stderr=log, env=environment)

    def reboot(self):
        self.note("power_cut", lost=self.unsynced.lose())
        super().reboot()

    async def cli(self, *words):
        places = {"DRIFTMOOR_DIR": str(self.folder), "DRIFTMOOR_MARKS": str(self.marks), "DRIFTMOOR_STATE": str(self.state)}
        options = {"capture_output": True, "text": True, "timeout": 180, "env": {**os.environ, **places}}
        done = await asyncio.to_thread(subprocess.run, [self.binary, *words], **options)
        return done.returncode, done.stdout + done.stderr

    @property
    def runs(self):
        return bool(self.process) and not self.paused

    def stop(self, number=SIGKILL):
        """Does not wait, so that the next fault can land in a goodbye."""
        if self.process:
            if number != SIGKILL:
                self.pause(False)
            self.send_signal(number)
            self.leaving, self.process, self.paused = self.process, None, False
            self.world.ending.append(self.leaving)

    async def gone(self):
        deadline = time.monotonic() + 30
        while self.leaving and self.leaving.poll() is None:
            if time.monotonic() > deadline:
                self.tried("a peer that says goodbye ends within 30 s", True, False)
                self.leaving.kill()
            await sleep(0.02)

    async def back(self, reboot=False, moves=False):
        self.pause(False)
        if not self.process:
            await self.gone()
            if reboot and self.marks.exists():
                self.reboot()
            knows_somebody = self.invite or (self.folder / "log").exists()  # A wiped founder can only be called.
            if moves and knows_somebody and not self.rejoins and (number := next(self.world.hosts)) > 60:
                self.host = f"{self.world.net}.{number}"
            self.process or self.start()

    def pause(self, paused=True):
        if self.process and paused != self.paused:
            self.paused = paused
            self.send_signal(SIGSTOP if paused else SIGCONT)

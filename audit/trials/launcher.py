"""Trials of the launcher (docs/GETTING-STARTED.md), and of what a peer sends beyond its world."""

import asyncio
import json
import os
import re
import shutil
import signal
import subprocess
import urllib.error
import urllib.request
from asyncio import sleep

from world import spawn

from .stage import GOODBYE_S, trial, until


class Launcher:
    """It is given a folder that already has a world, so that its peer stays on loopback."""

    def __init__(self, friend):
        (friend.folder / "config.toml").write_text('dht = "off"\nlan = "off"\nmap-port = "never"\n')
        places = {"BROWSER": "true", "DRIFTMOOR_MARKS": str(friend.marks), "DRIFTMOOR_STATE": str(friend.state)}
        command = [friend.binary, f"--dir={friend.folder}", "launcher"]
        self.process = spawn(command, env={**os.environ, **places}, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        friend.stage.processes.append(self.process)
        found = re.search(r"(http://\S+)/#ticket=(\S+)", self.process.stdout.readline())
        self.url, self.ticket, self.token = (*found.groups(), "") if found else (None, None, None)

    async def call(self, method, path, body=None, **headers):
        """The status and the body."""
        headers = {"authorization": f"Bearer {self.token}", "content-type": "application/json", **headers}
        url = re.sub(r"\w+\.localhost", "127.0.0.1", self.url)  # Only browsers are sure to resolve such a name.
        request = urllib.request.Request(f"{url}/api/{path}", json.dumps(body).encode() if method != "GET" else None, headers, method=method)

        def send():
            try:
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as reply:
                    return reply.status, reply.read().decode()
            except urllib.error.HTTPError as error:
                return error.code, error.read().decode()
            except OSError as error:
                return None, str(error)

        return await asyncio.to_thread(send)

    async def enter(self):
        """Returns the number of its one world."""
        self.token = json.loads((await self.call("POST", "token", self.ticket))[1])
        return json.loads((await self.call("GET", "worlds"))[1])[0]["number"]


async def launched(stage):
    """Of a pair, the one who has the only vote now runs a launcher."""
    ada, bo = await stage.world(2, always_on=True)
    await ada.leave()
    if not (launcher := Launcher(ada)).url:
        stage.not_checked.append("the launcher, since this program was built without its page")
    return ada, bo, launcher


@trial
async def strangers_cannot_drive_the_launcher(stage):
    ada, _, launcher = await launched(stage)
    if not launcher.url:
        return
    stage.expect("S5", "a wrong ticket gets no token", (await launcher.call("POST", "token", "0" * len(launcher.ticket)))[0] != 200)
    number = await launcher.enter()
    stage.expect("S5", "a ticket is good once", (await launcher.call("POST", "token", launcher.ticket))[0] != 200)
    strangers = ({"authorization": "Bearer "}, {"authorization": f"Bearer {launcher.ticket}"}, {"Host": "example.com"},
                 {"Host": "127.0.0.1.example.com"}, {"Origin": "http://example.com"}, {"Origin": "null"}, {"Origin": "http://127.0.0.1:1"})  # fmt: skip
    requests = (("GET", "worlds", None), ("POST", f"worlds/{number}/ask", "key"), ("POST", f"worlds/{number}/download", None),
                ("POST", f"worlds/{number}/play", None), ("PUT", "upload", "x"), ("POST", "quit", None))  # fmt: skip
    for headers in strangers:
        for request in requests:
            status, _ = await launcher.call(*request, **headers)
            stage.expect("S5", f"{request[1]} is denied with {list(headers)}", status in (401, 403), status)
    home = ada.folder.with_name(f"{ada.folder.name}-launcher")
    shared = [path.name for path in (home, *home.rglob("*")) if path.stat().st_mode & 0o77]
    stage.expect("S5", "the launcher's folder is its owner's alone", home.name not in shared, shared)
    await launcher.call("DELETE", f"worlds/{number}")
    stage.expect("R12", "no world is deleted", (ada.folder / "key").exists() and (ada.folder / "log").exists())


@trial
async def every_end_of_a_launcher_is_a_goodbye(stage):
    ada, bo, launcher = await launched(stage)
    for end in ("quit", signal.SIGINT, signal.SIGHUP, signal.SIGTERM, signal.SIGKILL) if launcher.url else ():
        launcher = launcher if end == "quit" else Launcher(ada)
        with open(ada.folder / "config.toml", "a") as config:
            config.write("always-on = true\n")
        await launcher.call("POST", f"worlds/{await launcher.enter()}/play")

        async def votes_alone():
            return (await ada.scene())["voters"] == [ada.key]

        await stage.whole([ada, bo])
        await until(30, votes_alone)
        if end == "quit":
            second = Launcher(ada)
            stage.expect("R12", "a second launcher opens the first one's page", second.url == launcher.url, second.url)
        await launcher.call("POST", "quit") if end == "quit" else launcher.process.send_signal(end)

        async def is_gone():
            return launcher.process.poll() is not None and not ada.line.socket

        stage.expect("R12", f"after {end!r} its peer ends", await until(GOODBYE_S, is_gone))
        stage.expect("R12", f"after {end!r} the friend has the vote", await bo.plays(15))


@trial
async def nothing_is_sent_beyond_the_world(stage):
    if not shutil.which("strace"):
        return stage.not_checked.append("S6, which takes strace")
    ada, bo = await stage.world(2)
    await bo.leave()
    trace = stage.root / "trace"
    bo.start(under=["strace", "--daemonize", "--follow-forks", "--trace=%network", f"--output={trace}"])
    if not await bo.plays(30):
        return stage.not_checked.append("S6, since strace cannot run a peer here")
    await ada.leave()  # A peer that is alone has most reason to look for others.
    await sleep(70)  # Broadcasts go about once a minute.
    await bo.leave()
    sent = [line for line in trace.read_text().splitlines() if re.search(r"\b(send\w*|connect)\(", line)]
    addresses = {found for line in sent for found in re.findall(r'(?:sin_addr=inet_addr\(|AF_INET6, )"([^"]+)"', line)}
    stage.expect("S6", "with discovery off, all packets go to the world's own peers", addresses - {bo.host} == {ada.host}, addresses)

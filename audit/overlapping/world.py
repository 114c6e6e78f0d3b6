"""The peers together: how to heal them, and how to hold still and see which cells answer."""

import asyncio
import itertools
import json
import random
import re
import shutil
import time
from asyncio import sleep
from collections import defaultdict

import world as audit_world
from player import action_ids
from service import FEWEST_VOTERS
from world import Stuck

from .peer import Peer

WORKS_S, WHOLE_S, PATIENCE_S = 60, 120, 200  # The audit's numbers: to play again, to be whole again, and until it gives up.
RESUME_S = 30  # How long a cell with a running majority may stay silent.


class World(audit_world.World):
    def __init__(self, options, root, recorder):
        super().__init__(options.binary, root, recorder, options.seed, options.rate)
        self.always_on, self.cells, self.homesteads, self.is_cut, self.disk_spent = options.always_on, options.cells, set(), False, False
        self.lag, self.options, self.hosts = options.lag / 1000, options.peer_option, itertools.count(80, -1)
        self.hidden, self.mixed, self.branch, self.has_thaws = options.hidden, options.mixed, options.branch, options.thaws
        self.this_binary, self.earlier_binary, self.next_binary = options.binary, options.earlier, options.next
        self.binary, self.sync_ms, self.is_fragile = options.earlier or options.binary, options.sync, False
        self.visitors = []

    def new_peer(self):
        peer = Peer(self, len(self.everybody) + 1)
        if self.mixed and len(self.everybody) % 4 >= self.mixed:
            peer.binary = self.this_binary
        self.everybody.append(peer)
        return peer

    def network(self, cuts=(), noise=0, lags=None):
        self.is_cut = bool(cuts or noise or lags)
        usual = {p: self.lag * random.Random(p.name).uniform(0.3, 1.7) for p in self.everybody if self.lag and not noise}
        super().network(cuts, noise, [p for p in self.everybody if not p.advertises], lags={**usual, **{p: lag for p, lag in (lags or {}).items() if lag}})

    def say(self, text):
        print(f"{self.recorder.now():7.1f} s  {text}", flush=True)

    @property
    def running(self):
        return [p for p in self.peers if p.runs]

    async def new_invite(self, maker=None, **options):
        reply = await (maker or self.peers[0]).line.insist("invite", options=options)
        if not reply:
            raise Stuck("nobody gives an invite")
        return reply["invite"]

    async def join(self, maker=None, invite=None):
        peer = self.new_peer()
        peer.invite = invite or await self.new_invite(maker, label=peer.name)
        peer.advertises or self.network()
        peer.start("join", peer.invite)
        self.peers.append(peer)
        return peer

    async def survey(self):
        """Each running peer's status, with names for keys. Alarms and thaws go into the record."""
        peers, names = self.running, {p.player.key: p.name for p in reversed(self.everybody)}
        found = {}
        for peer, reply in zip(peers, await asyncio.gather(*(p.line.ask("status", 3) for p in peers))):
            if status := reply.get("status"):
                text = re.sub(r"[0-9a-f]{64}", lambda key: names.get(key[0], key[0][:8]), json.dumps(status))
                found[peer.name] = status = json.loads(text)
                if status["alarms"]:
                    peer.note("alarm", alarms=status["alarms"])
        claims = [(h["cell"], h["epoch"], name) for name, s in found.items() for h in s["hosted"] if h["role"] == "coordinator"]
        thaws = {cell: w["thaw"] for s in found.values() for w in s["waiting"] if w["thaw"] for cell in w["cells"]}
        self.recorder.note("survey", coordinators=claims, thaws=thaws)
        return found

    async def watch_status(self):
        while True:
            await asyncio.gather(self.survey(), sleep(3))

    @staticmethod
    def replicas(statuses):
        by_cell = defaultdict(dict)
        for name, status in statuses.items():
            for h in status["hosted"]:
                by_cell[h["cell"]][name] = {k: h[k] for k in ("role", "epoch", "voters", "learners")}
        return by_cell

    async def silent(self, cells, seconds):
        """Those of the cells that answer no `audit` in that time. An answer takes a majority."""
        deadline = time.monotonic() + seconds

        async def is_silent(cell):
            while (left := deadline - time.monotonic()) > 0 and self.running:
                if (await random.choice(self.running).line.ask("audit", min(left, 5), cell=cell)).get("type") == "audit":
                    return False
                await sleep(0.3)
            return True

        cells = sorted(cells)
        return [cell for cell, quiet in zip(cells, await asyncio.gather(*map(is_silent, cells))) if quiet]

    def not_whole(self, statuses):
        """Keeps `groups`, coordinator first."""
        why, by_name = {}, {p.name: p for p in self.peers}
        for cell, hosts in self.replicas(statuses).items():
            leaders = [name for name, h in hosts.items() if h["role"] == "coordinator"]
            if not any(h["voters"] for h in hosts.values()):
                continue
            voters = hosts[leaders[0]]["voters"] if len(leaders) == 1 else []
            roles = {hosts.get(voter, {}).get("role") for voter in voters}
            members = voters + hosts[leaders[0]]["learners"] * bool(self.branch) if voters else []  # A large branch has fewer votes.
            if min(FEWEST_VOTERS, len(self.peers)) <= len(voters) <= 9 and len(members) >= min(9, len(self.peers)) and roles <= {"coordinator", "follower"}:
                self.groups[cell] = [by_name[v] for v in sorted(voters, key=lambda v: v != leaders[0])]
            else:
                why[cell] = hosts
        return why

    async def heal(self, rng):
        self.network()
        for peer in rng.sample(self.peers, len(self.peers)):
            if not peer.runs:
                await peer.back(reboot=rng.random() < 0.25 and not self.is_fragile)
                await sleep(rng.choice((0, 0, 0.2, 1)))
        await self.settle()

    async def settle(self):
        since, began = next(action_ids), time.monotonic()
        self.recorder.note("healed", peers=[p.name for p in self.peers])
        for peer in self.peers:
            peer.player.lure, peer.player.stays = [], None
        silent = works = whole = None
        while True:
            await sleep(1)
            statuses, took = await self.survey(), round(time.monotonic() - began, 1)
            known = {cell for cell, hosts in self.replicas(statuses).items() if any(h["voters"] for h in hosts.values())}
            silent = await self.silent(known | set(self.groups) if silent is None else silent, 3)
            idle = [p.name for p in self.peers if p.player.last_saved < since or p.name not in statuses]
            partial = self.not_whole(statuses)
            advice = {name: s["waiting"] for name, s in statuses.items() if s["waiting"]}
            works = works or (not silent and not idle and took)
            whole = works and not partial and not advice and took
            if whole or took > PATIENCE_S:
                break
        self.recorder.note("recovery", works=works or None, whole=whole or None, silent=silent, idle=idle, advice=advice,
                           replicas={c: h for c, h in self.replicas(statuses).items() if c in partial or c in silent},
                           players={p.name: p.player.at for p in self.peers if p.name in idle})  # fmt: skip
        self.say(f"    works after {works} s, whole after {whole} s" + ("" if whole else f": {silent} {idle} {sorted(partial)} {len(advice)}"))
        if not whole:
            for peer in self.running:
                peer.log.with_suffix(f".status-{self.recorder.now():.0f}").write_text(json.dumps(statuses.get(peer.name)) + "\n" + (await peer.cli("status"))[1])
            raise Stuck(f"cells {silent} are silent, {idle} have saved nothing, and the groups of {sorted(partial)} are not whole")
        self.disk_spent = self.is_fragile = False
        self.recorder.note("settled")

    async def plateau(self, must=(), why=""):
        """Holds still, with the network whole. Notes which cells stay silent, who hosts them, and what their players are told."""
        self.is_cut and self.network()
        since, silent = next(action_ids), await self.silent(self.groups, RESUME_S)
        for _ in range(RESUME_S * 2):
            if not (idle := {p.name: p.player.at for p in self.running if not silent and p.player.last_saved < since}):
                break
            await sleep(0.5)
        statuses, now = await self.survey(), time.monotonic()
        held = [p for p in self.running if p.player.held_since and now - p.player.held_since > 15 and p.name in statuses]
        if held:
            code, text = await held[0].cli("doctor")
            if held[0].player.held_since:
                held[0].tried("`doctor` exits 1 while its player's cell waits", 1, code if code == 1 else text)
        self.recorder.note("plateau", running=sorted(statuses), silent=silent, must=list(must), why=why, cells=len(self.groups), idle=idle,
                           replicas={cell: self.replicas(statuses)[cell] for cell in silent},
                           advice={name: s["waiting"] for name, s in statuses.items() if s["waiting"]},
                           held={p.name: p.player.at for p in held if p.player.held_since})  # fmt: skip
        self.say(f"    with {len(statuses)} running, silent: {silent}" + f"; owed: {list(must)[:9]}" * bool(must) + f"; idle: {idle}" * bool(idle))
        return silent, statuses

    async def spoil_disk(self, peer, rng, old=0.7, fewest=5):
        """An empty or an old disk, once between two heals, and only if each of its groups has so many voters. Returns whether it was done."""
        status = (await self.survey()).get(peer.name)
        sizes = [len(h["voters"]) for h in status["hosted"] if peer.name in h["voters"]] if status else [0]
        if self.disk_spent or min(sizes, default=fewest) < fewest:
            return False
        # The rest of a group under five are a bare majority, which a reboot would leave waiting.
        self.disk_spent, self.is_fragile = True, min(sizes, default=0) < 5
        peer.note("spoiled", voters=min(sizes, default=0))
        peer.stop()
        await peer.gone()
        peer.unsynced.forget()
        if peer.old and rng.random() < old:
            peer.restore(peer.old)
            peer.old = None
        else:
            peer.rejoins = rng.random() < 0.5 and bool(peer.invite)
            peer.wipe(["key"] if peer.rejoins else ["key", "profile", "chunks"])
        if rng.random() < 0.6:
            peer.reboot()
            rng.random() < 0.5 and shutil.rmtree(peer.state, ignore_errors=True)
        return True

    async def keep_copy(self, peer):
        if peer.runs and not peer.old:
            old = self.root / f"{peer.name}.old"
            await peer.copy_to(old)
            peer.old = old

    def target(self, rng):
        """A cell, more often a busy one or the root, and its voters: the coordinator, then the rest at random."""
        busy = [p.player.at[0] for p in self.peers if p.player.at and p.player.at[0] in self.groups]
        cell = rng.choice([0, *busy, *rng.sample(sorted(self.groups), min(3, len(self.groups)))])
        first, *rest = self.groups[cell]
        for peer in self.peers:
            peer.player.lure = [cell]
        self.say(f"    cell {cell}: {' '.join(p.name for p in self.groups[cell])}")
        return cell, [first, *rng.sample(rest, len(rest))]

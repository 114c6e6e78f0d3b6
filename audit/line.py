"""A plain connection to a peer, which reconnects by itself."""

import asyncio
import contextlib
import itertools
import json
import time
from asyncio import sleep

import ws
from world import within


class Line:
    """A connection for the driver's own questions, which stay out of the record."""

    def __init__(self, folder):
        self.folder, self.socket, self.waiting, self.tags = folder, None, {}, itertools.count(1)
        self.task = asyncio.create_task(self._listen())

    async def _listen(self):
        while True:
            with contextlib.suppress(OSError, ValueError, TypeError):
                self.socket = await ws.connect((self.folder / "api.url").read_text().strip() or "ws://127.0.0.1:1")
                while (text := await self.socket.receive()) is not None:
                    m = json.loads(text)
                    if (future := self.waiting.pop(m.get("tag") or m.get("id"), None)) and not future.done():
                        future.set_result(m)
            self.socket = None
            for future in self.waiting.values():
                future.done() or future.set_result({})
            self.waiting = {}
            await sleep(0.1)

    async def ask(self, kind, seconds=15, **fields):
        """The reply, or {} if none comes. An `act` may bring its own `id`."""
        if not self.socket:
            await sleep(0.1)
            return {}
        tag = fields.get("id") or next(self.tags)
        self.waiting[tag] = future = asyncio.get_running_loop().create_future()
        self.socket.send(json.dumps({"type": kind, "id" if kind == "act" else "tag": tag, **fields}))
        return await within(seconds, future) or {}

    async def insist(self, kind, seconds=60, asking=None, **fields):
        """Asks until the reply is of that kind, which is the question's own unless `asking` names another."""
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            if (reply := await self.ask(asking or kind, **fields)).get("type") == kind:
                return reply
            await sleep(0.2)
        return {}

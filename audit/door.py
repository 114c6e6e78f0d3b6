"""What is tried once, after the final audit: outsiders, the protocol's caps, and the command line.

The players have stopped by then, since these actions are in no player's record and take ids from the clock.
"""

import asyncio
import json
import os
import socket
import time
import urllib.error
import urllib.request

import proxy
import ws
from mirror import split
from player import LONGEST, encode
from world import within

ANSWER_S = 20
LARGEST_REQUEST = 256 * 1024


def get(peer, path, **headers):
    """The status, and the headers and body as one text."""
    request = urllib.request.Request(f"http://{peer.host}:{proxy.HTTP}{path}", headers=headers)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=ANSWER_S) as reply:
            return reply.status, f"{reply.headers}{reply.read().decode()}"
    except urllib.error.HTTPError as error:
        return error.code, str(error.headers)


async def outsiders(peer):
    """Without the world's secret, a caller gets no answer. A web page and another user get nothing either."""
    header = b"\x08" + os.urandom(8) + b"\x08" + os.urandom(8)
    for what, begins in (
        ("noise", b"\0"),
        ("a QUIC packet of no connection", b"\x40"),
        ("a QUIC Initial", b"\xc0\0\0\0\1" + header + b"\0\x44\x96"),
        ("a QUIC Initial of an unknown version", b"\xc0\x1a\x2a\x3a\x4a" + header),
    ):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as caller:
            caller.bind((f"{peer.world.net}.250", 0))
            caller.setblocking(False)
            for _ in range(5):
                caller.sendto(begins + os.urandom(1200 - len(begins)), (peer.host, proxy.LISTEN))
            reply = await within(1, asyncio.get_running_loop().sock_recv(caller, 2048))
            peer.tried(f"the answer to {what} from an outsider", None, reply and f"{len(reply)} bytes, {reply[:24].hex()}...")
    for path in ("/healthz", "/metrics"):
        peer.tried(f"{path} under a foreign Host", 403, get(peer, path, Host="example.com")[0])
    _, page = get(peer, "/")
    if "text/html" in page:  # A peer can be built without its page.
        peer.tried("the page has a content security policy", True, "\ncontent-security-policy:" in "\n" + page.split("\n\n")[0].lower())
    else:
        peer.note("not_checked", what="the page's content security policy, since this binary serves no page")
    shared = [str(path.relative_to(peer.folder)) for path, stat in peer.files() if stat.st_mode & 0o77]
    peer.tried("files that are not the owner's alone", [], shared[:5])


async def exchange(peer, text, kinds):
    """The first reply of those kinds, on a connection of its own."""
    connection = await ws.connect(peer.url())

    async def listen():
        while (reply := await connection.receive()) is not None:
            if json.loads(reply)["type"] in kinds:
                return json.loads(reply)

    connection.send(text)
    reply = await within(ANSWER_S, listen())
    connection.close()
    return reply or {}


async def caps(peer):
    async def outcome(action):
        request = {"type": "act", "id": time.time_ns() // 1000, "action": action}
        reply = await exchange(peer, json.dumps(request), ("outcome", "error"))
        return split(reply.get("outcome") or reply.get("type") or "no answer")[0]

    for what, want, action in (
        ("saying 240 bytes", "saved", {"say": {"text": "a" * 240}}),
        ("saying 241 bytes", "against_rules", {"say": {"text": "a" * 241}}),
        ("saying a terminal code", "against_rules", {"say": {"text": "a\x1b[2J"}}),
        ("saying a direction character", "against_rules", {"say": {"text": "a\u202eb"}}),
        ("writing 16 KB", "saved", {"write": {"data": encode(os.urandom(LONGEST))}}),
        ("writing 17 KB", "against_rules", {"write": {"data": encode(os.urandom(17 * 1024))}}),
        ("painting 17 KB", "against_rules", {"paint": {"data": encode(os.urandom(17 * 1024))}}),
    ):
        peer.tried(what, want, await outcome(action))
    for size, want in ((LARGEST_REQUEST, "status"), (LARGEST_REQUEST + 1, None)):
        reply = await exchange(peer, '{"type":"status","tag":1}'.ljust(size), ("status",))
        peer.tried(f"the answer to a request of {size} bytes", want, reply.get("type"))


async def command_line(world, peer):
    for exits, *command in (
        ([0], "act", "say", "hello"),
        ([1], "act", "drop", "99999.99999"),
        ([2], "act", "nonsense"),
        ([0], "look"),
        ([0], "status"),
        ([0], "invite"),
        ([0, 1], "doctor"),
    ):
        await peer.command(*command, exits=exits)
    (peer.folder / "key").chmod(0o644)
    await peer.command("doctor", exits=[1])
    await asyncio.gather(*(other.end() for other in world.peers if other is not peer))
    await peer.command("act", "say", "anybody?", exits=[3, 4])


async def try_everything(world):
    for peer in world.peers:
        peer.player.stop()
    peer = world.peers[0]
    await outsiders(peer)
    await caps(peer)
    await command_line(world, peer)

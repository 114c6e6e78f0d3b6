"""A small WebSocket client (RFC 6455) on asyncio: text frames only, which is all that the peer speaks."""

import asyncio
import base64
import hashlib
import os
import struct
from urllib.parse import urlsplit

GUID = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
CONTINUATION, TEXT, CLOSE, PING, PONG = 0, 1, 8, 9, 10


class Rejected(ConnectionError):
    """The handshake was answered with an HTTP status other than 101."""

    def __init__(self, status):
        super().__init__(f"HTTP {status}")
        self.status = status


class Socket:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer

    def send(self, text):
        self._frame(TEXT, text.encode())

    def _frame(self, opcode, payload):
        n = len(payload)
        if n < 126:
            head = struct.pack("!BB", 0x80 | opcode, 0x80 | n)
        elif n < 1 << 16:
            head = struct.pack("!BBH", 0x80 | opcode, 0x80 | 126, n)
        else:
            head = struct.pack("!BBQ", 0x80 | opcode, 0x80 | 127, n)
        mask = os.urandom(4)
        pad = (mask * (n // 4 + 1))[:n]
        masked = (int.from_bytes(payload, "big") ^ int.from_bytes(pad, "big")).to_bytes(n, "big")
        if not self.writer.is_closing():
            self.writer.write(head + mask + masked)

    async def receive(self):
        """The next text message, or None once the connection has ended."""
        message = b""
        try:
            while True:
                first, n = await self.reader.readexactly(2)
                if n == 126:
                    (n,) = struct.unpack("!H", await self.reader.readexactly(2))
                elif n == 127:
                    (n,) = struct.unpack("!Q", await self.reader.readexactly(8))
                payload = await self.reader.readexactly(n)
                opcode = first & 0x0F
                if opcode == CLOSE:
                    return None
                if opcode == PING:
                    self._frame(PONG, payload)
                elif opcode in (TEXT, CONTINUATION):
                    message += payload
                    if first & 0x80:
                        return message.decode()
        except (asyncio.IncompleteReadError, OSError):
            return None

    def close(self):
        self.writer.transport.abort()


async def connect(url, headers=None):
    parts = urlsplit(url)
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
    try:
        key = base64.b64encode(os.urandom(16))
        fields = {
            "Host": parts.netloc,
            "Upgrade": "websocket",
            "Connection": "Upgrade",
            "Sec-WebSocket-Key": key.decode(),
            "Sec-WebSocket-Version": "13",
            **(headers or {}),
        }
        lines = [f"GET {parts.path}?{parts.query} HTTP/1.1", *(f"{k}: {v}" for k, v in fields.items()), "", ""]
        writer.write("\r\n".join(lines).encode())
        try:
            reply = await reader.readuntil(b"\r\n\r\n")
        except asyncio.IncompleteReadError as error:
            raise ConnectionError("closed during the handshake") from error
        status = int(reply.split()[1])
        if status != 101:
            raise Rejected(status)
        if base64.b64encode(hashlib.sha1(key + GUID).digest()) not in reply:
            raise ConnectionError("wrong Sec-WebSocket-Accept")
    except BaseException:
        writer.transport.abort()
        raise
    return Socket(reader, writer)

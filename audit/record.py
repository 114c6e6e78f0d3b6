"""The record: everything that each client sent and got, and everything that the driver did, in one order.

It is gzipped JSON, an entry a line. Each has `t`, in seconds, and `k`, its kind. `open`, `sent`, `got` and `close` have
the connection's number `c`, and `sent` and `got` the message `m`. All other kinds are the driver's notes.

One thread writes it, a request before it is sent and a reply after it has come. So if a reply precedes a request in the
record, it did so in fact, and no check of safety needs a clock.
"""

import gzip
import json
import time
import zlib


class Recorder:
    def __init__(self, path):
        self.file = gzip.open(path, "wt", compresslevel=1)
        self.began = time.monotonic()

    def now(self):
        return round(time.monotonic() - self.began, 4)

    def note(self, kind, **fields):
        self.file.write(json.dumps({"t": self.now(), "k": kind, **fields}) + "\n")

    def message(self, kind, connection, text):
        self.file.write(f'{{"t":{self.now()},"k":"{kind}","c":{connection},"m":{text}}}\n')

    def close(self):
        self.file.close()


class LastingRecorder(Recorder):
    """For a client that dies with its machine: no entry waits in a buffer, and times are the wall clock's."""

    def __init__(self, path):
        self.file = gzip.open(path, "wt")

    def now(self):
        return round(time.time(), 4)

    def note(self, kind, **fields):
        super().note(kind, **fields)
        self.file.flush()

    def message(self, kind, connection, text):
        super().message(kind, connection, text)
        self.file.flush()


def load_lasting(path):
    """The whole entries of a record that may have been cut short."""
    text = zlib.decompressobj(wbits=zlib.MAX_WBITS | 16).decompress(path.read_bytes())
    return [json.loads(line) for line in text.split(b"\n")[:-1]]


def load(path):
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]

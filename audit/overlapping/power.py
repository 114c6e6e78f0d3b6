"""Power cuts on one machine. A kill loses no write, so a preloaded library notes those that a log has not synced."""

import functools
import struct
import subprocess
from pathlib import Path

HEAD = struct.Struct("=QQ")


@functools.cache
def library(folder: Path) -> Path:
    built = folder / "unsynced.so"
    subprocess.run(["cc", "-O", "-shared", "-fPIC", "-o", built, Path(__file__).with_name("unsynced.c")], check=True)
    return built


class Unsynced:
    """The writes to one peer's log that a power cut would lose."""

    def __init__(self, folder: Path) -> None:
        self.log, self.notes = folder / "log", folder.with_suffix(".unsynced")
        self.notes.mkdir()

    def environment(self, sync_ms: int) -> dict[str, str]:
        preload = library(self.notes.parent)
        return {"LD_PRELOAD": str(preload), "AUDIT_UNSYNCED": str(self.notes), "AUDIT_SYNC_MS": str(sync_ms)}

    def forget(self) -> None:
        for path in self.notes.iterdir():
            path.unlink()

    def lose(self) -> int:
        """Undoes them, once the peer has ended. Returns how many bytes they had."""
        notes = self.notes / str(self.log.stat().st_ino) if self.log.exists() else None
        rest = notes.read_bytes() if notes and notes.exists() else b""
        writes: list[tuple[int, bytes]] = []
        while len(rest) >= HEAD.size:
            offset, length = HEAD.unpack_from(rest)
            writes.append((offset, rest[HEAD.size : HEAD.size + length]))
            rest = rest[HEAD.size + length :]
        for offset, old in reversed(writes):
            with self.log.open("r+b") as log:
                log.seek(offset)
                log.write(old)
        self.forget()
        return sum(len(old) for _, old in writes)

"""Peers under `--max-disk` and `--max-upload`."""

import base64

from trials.stage import Friend

from . import OFFLINE, issue, must, need


def noise(stage):
    """About as much as can be written at once."""
    return base64.b64encode(stage.rng.randbytes(15_000)).decode()


def taken(folder):
    files = (path.stat() for path in folder.rglob("*") if path.is_file())
    return sum({it.st_ino: it.st_size for it in files}.values())


async def founder_who_refuses_writings(stage, limit):
    ada = Friend(stage, "Ada")
    ada.options = [f"--max-disk={limit // 1_000_000}MB"]
    need(await ada.start("new", "--local", "--sandbox").plays(), "Ada plays")
    while (await ada.act({"write": {"data": noise(stage)}}, 5))[0] == "saved":
        pass
    need(await ada.plays(), "chat goes on")
    return ada


@issue
async def successor_exceeds_max_disk(stage):
    limit = 40_000_000
    ada = await founder_who_refuses_writings(stage, limit)
    await must(ada, "refound", *OFFLINE)
    need(await ada.plays(), "Ada plays in the successor")
    code, _ = await ada.run("doctor")
    await ada.leave()
    size = taken(ada.folder)
    return size > limit and code == 0 and f"the folder takes {size} bytes of {limit}, and `doctor` finds nothing wrong"

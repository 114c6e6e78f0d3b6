"""What other commands take and say."""

import signal
import time
from asyncio import sleep

from trials.stage import until
from world import RECOVERY_S

from . import issue, need


@issue
async def woken_peer_saw_its_friends_just_now(stage):
    ada, bo, cy = await stage.world(3)
    await sleep(5)
    bo.process.send_signal(signal.SIGSTOP)
    for friend in ada, cy:
        friend.process.kill()
    gone = time.time()
    await sleep(60)
    bo.process.send_signal(signal.SIGCONT)

    async def last_seen():
        return [friend["last_seen"] for wait in (await bo.status())["waiting"] for friend in wait["absent"]]

    late = max(need(await until(RECOVERY_S, last_seen), "Bo waits for his friends")) - gone
    return late > 30 and f"a friend was last seen {late:.0f} s after it had gone"

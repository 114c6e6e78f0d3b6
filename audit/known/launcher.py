"""The launcher, asked as its page asks it."""

import contextlib
import json
import socket

from trials.launcher import Launcher

from . import issue, need


@contextlib.asynccontextmanager
async def launched(friend):
    """Her world runs in a launcher. Gives the launcher, and the world's path in its API."""
    await friend.leave()
    launcher = Launcher(friend)
    need(launcher.url, "the program was built with its page")
    world = f"worlds/{await launcher.enter()}"
    try:
        await post(launcher, f"{world}/play")
        yield launcher, world
    finally:
        await launcher.call("POST", f"{world}/leave")


async def post(launcher, path, body=None):
    status, text = await launcher.call("POST", path, body)
    need(status == 200, f"{path} succeeds: {text}")
    return json.loads(text)


async def card(launcher):
    return json.loads((await launcher.call("GET", "worlds"))[1])[0]


@issue
async def joining_again_cannot_lift_a_limit(stage):
    ada, bo = await stage.world(2, always_on=True)
    async with launched(bo) as (launcher, world):
        unlimited = (await card(launcher))["settings"]
        await post(launcher, f"{world}/settings", unlimited | {"max-upload": "2Mbit"})
        await post(launcher, "worlds", {"origin": {"invite": await ada.invite()}, "name": "Bo", "settings": unlimited})
        return (await card(launcher))["settings"]["max-upload"] == "2Mbit" and "the limit stays"


@issue
async def refused_port_is_saved_and_stops_the_world(stage):
    ada = await stage.found("Ada")
    async with launched(ada) as (launcher, world):
        with socket.socket(type=socket.SOCK_DGRAM) as other_program:
            other_program.bind((ada.host, 4103))
            settings = (await card(launcher))["settings"] | {"listen": f"{ada.host}:4103"}
            need((await launcher.call("POST", f"{world}/settings", settings))[0] != 200, "the port is refused")
            after = await card(launcher)
        return after["settings"] == settings and after["life"] != "running" and "it is saved, and the world has stopped"


@issue
async def port_0_is_taken_as_a_public_address(stage):
    ada = await stage.found("Ada")
    async with launched(ada) as (launcher, world):
        settings = (await card(launcher))["settings"] | {"advertise": f"{ada.host}:0"}
        return (await launcher.call("POST", f"{world}/settings", settings))[0] == 200 and "it is saved"

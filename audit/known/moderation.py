"""Expulsions, bans and erasures, from the command line."""

import asyncio
from urllib.parse import urlsplit

from trials.stage import Friend, until
from world import RECOVERY_S

from . import OFFLINE, issue, must, need


async def verdict_on(stage, invite):
    """What a newcomer by this invite is told."""
    guest = Friend(stage, f"Guest{len(stage.friends)}").start("join", invite)

    async def verdict():
        state = (await guest.status())["admission"]["state"]
        return state != "applying" and state

    state = need(await until(RECOVERY_S, verdict), "a newcomer is answered")
    await guest.end()
    return state


async def banned_player_with_a_backup(stage):
    ada, bo = await stage.world(2, always_on=True)
    await must(bo, "backup", stage.root / "backup")
    await must(ada, "ban", bo.key)
    need(await bo.is_in_state("banned"), "Bo knows of his ban")
    return bo


@issue
async def second_expel_closes_the_public_link(stage):
    ada, bo = await stage.world(2, always_on=True)
    link = await ada.invite(label="the public", screening="approval")
    for _ in range(40):
        need(await verdict_on(stage, link) == "unapproved", "enough have come to make it a public link")
    await must(ada, "expel", bo.key, "--yes")
    need(await verdict_on(stage, link) == "unapproved", "the link outlasts the first expulsion")
    await ada.run("expel", bo.key, "--yes")
    return await verdict_on(stage, link) == "rejected" and "a newcomer by the public link is rejected"


@issue
async def ban_refuses_the_digits_that_bans_shows(stage):
    ada = await stage.found("Ada")
    stranger = "ab" * 32
    await must(ada, "ban", stranger, "--for=7d")
    need(stranger[:16] in await must(ada, "bans"), "`bans` shows the key")
    _, said = await ada.run("ban", stranger[:16])
    return "no key that you are shown begins with" in said and said


@issue
async def banned_key_founds_a_successor(stage):
    bo = await banned_player_with_a_backup(stage)
    code, said = await bo.run("refound", "--from", stage.root / "backup", *OFFLINE)
    need(code == 0 or "banned" in said, f"nothing but the ban is in the way: {said}")
    return code == 0 and "`refound` succeeds"


@issue
async def banned_reader_is_told_of_silent_hosts(stage):
    bo = await banned_player_with_a_backup(stage)
    code, said = await bo.run("letters")
    return code != 0 and "did not answer" in said and said


@issue
async def erased_name_travels_on(stage):
    """Ada's command talks to her peer through a relay, which holds back the word of where Bo is until he has sailed."""
    ada, bo = await stage.world(2, always_on=True)
    elsewhere = ((await bo.scene())["cell"] + 1) % 9
    address, sailed = (ada.folder / "api.url").read_text(), asyncio.Event()
    peer = urlsplit(address)

    async def pass_on(reader, writer):
        seen = b""
        while data := await reader.read(1 << 16):
            seen += data
            if b'"located"' in seen and not sailed.is_set():
                await bo.sail(elsewhere)
                sailed.set()
            writer.write(data)
        writer.close()

    async def relay(from_command, to_command):
        from_peer, to_peer = await asyncio.open_connection(peer.hostname, peer.port)
        await asyncio.gather(pass_on(from_command, to_peer), pass_on(from_peer, to_command), return_exceptions=True)

    async with await asyncio.start_server(relay, ada.host, 4103):
        (ada.folder / "api.url").write_text(address.replace(peer.netloc, f"{ada.host}:4103"))
        code, said = await ada.run("erase", "name", bo.key)
    need(sailed.is_set(), f"Bo has sailed meanwhile: {said}")
    names = [it["name"] for it in (await bo.scene())["view"]["avatars"] if it and it["player"] == bo.key]
    return code == 0 and names == ["Bo"] and f"{said} But Bo has his name still"

"""Trials of docs/RUNNING-A-WORLD.md among friends: orders by somebody who has missed the last, and a release that takes three evenings."""

import asyncio
from asyncio import sleep

from .stage import CELLS, Friend, Stage, trial, until

END_OF_ITEMS = "]\n\nbiomes = ["


async def patch(friend: Friend, tables: str) -> tuple[int, str]:
    file = friend.stage.root / "catalog.toml"
    file.write_text(tables)
    return await friend.run("patch", file)


async def tables_of(friend: Friend) -> str:
    await friend.status()
    return (await friend.run("tables"))[1]


def with_item(tables: str, kind: str) -> str:
    item = f'  {{ id = "{kind}", name = "{kind}", about = "New.", from = {{ driftwood = 1 }}, ticks = 5 }},\n'
    return tables.replace(END_OF_ITEMS, item + END_OF_ITEMS)


async def rival_orders(stage: Stage, adds: str | None) -> None:
    """A deputy adds an item while the founder is away, and one is made. She then patches before she meets anybody."""
    ada, bo, cy = await stage.world(3)
    await ada.run("patch", "--deputy", bo.key)
    await sleep(3)
    await ada.leave()
    said = await patch(bo, with_item(await tables_of(bo), "gizmo"))
    stage.expect("O1", "a deputy adds an item", said[0] == 0 and "gizmo" in said[1], said)
    await sleep(3)
    await cy.do("gather", node=[node["kind"] for node in (await cy.scene())["view"]["nodes"]].index("driftwood"))
    await cy.do("craft", kind="gizmo")
    await sleep(2)
    before = (await cy.scene())["satchel"]["items"]
    await asyncio.gather(bo.end(), cy.end())
    tables = await tables_of(ada.start())
    said = await patch(ada, with_item(tables, adds) if adds else tables.replace("ticks = 15", "ticks = 16", 1))
    bo.start(), cy.start()
    stage.expect("B8", "everybody plays again", all([await friend.plays() for friend in (ada, bo, cy)]))
    await sleep(5)
    await cy.sail(CELLS - 1)
    after = (await cy.scene())["satchel"]["items"]
    stage.expect("O2", "a saved item stays what it was", "gizmo" in str(after) and after == before, (after, said))
    stage.expect("O2", "no patch removes an item", "gizmo" in await tables_of(cy))


@trial
async def patch_that_missed_a_new_item(stage: Stage) -> None:
    await rival_orders(stage, None)


@trial
async def two_patches_add_an_item_each(stage: Stage) -> None:
    await rival_orders(stage, "crown")


@trial
async def patch_from_an_old_folder(stage: Stage) -> None:
    """The founder's folder is put back from before two orders. What she is then told was ordered must come to hold."""
    friends = ada, bo, cy = await stage.world(3)
    await ada.end()
    old = ada.copy_to(stage.root / "old")
    tables = await tables_of(ada.start())
    await ada.plays()
    for ticks in (16, 17):
        await patch(ada, tables.replace("ticks = 15", f"ticks = {ticks}", 1))
    await stage.whole(friends)
    await sleep(3)
    await asyncio.gather(*(friend.end() for friend in friends))
    ada.restore(old)
    await ada.start().status()
    said = await patch(ada, tables.replace("ticks = 15", "ticks = 18", 1))
    bo.start(), cy.start()

    async def holds() -> bool:
        return "ticks = 18" in await tables_of(bo)

    stage.expect("O1", "a patch is refused, or else comes to hold", said[0] or await until(20, holds), said)


@trial
async def three_friends_update_on_different_evenings(stage: Stage) -> None:
    """The founder updates first, and gives the order on the second evening, when one friend has yet to update."""
    if not stage.next_binary:
        stage.not_checked.append("a release among friends, which takes --next")
        return
    friends = ada, bo, cy = await stage.world(3)
    owned: dict[Friend, list[int]] = {}

    async def evening(updater: Friend) -> None:
        for friend in stage.rng.sample(friends, 3):
            await friend.leave()
            friend.reboot()
        updater.binary = stage.next_binary
        for friend in stage.rng.sample(friends, 3):
            friend.start()
        await play(friends)

    async def play(players: list[Friend]) -> None:
        for friend in players:
            stage.expect("O5", f"{friend.name} plays", await friend.plays())
            await friend.sail(stage.rng.randrange(CELLS))
            items = await friend.items()
            stage.expect("O5", f"{friend.name} has all that was saved, once", items == owned.get(friend, items), items)
            await friend.do("gather")
            owned[friend] = await friend.items()

    async def is_told() -> bool:
        return any(waiting["cause"] == "too_old" for waiting in (await cy.status())["waiting"])

    await play(friends)
    await evening(ada)
    await evening(bo)
    release = "patch", "--release", "--download=https://example.org/next"
    stage.expect("O5", "two of three are too few for an order", (said := await ada.run(*release))[0], said)
    stage.expect("O5", "it can be given anyway", not (said := await ada.run(*release, "--anyway"))[0], said)
    stage.expect("O5", "the old program is told so", await until(30, is_told))
    said = await cy.run("backup", stage.root / "too-old.backup")
    stage.expect("O5", "if its backup fails, it gives that reason", not said[0] or "later release" in said[1], said)
    await play([ada, bo])
    await evening(cy)
    for friend in friends:
        rules = (await friend.scene())["view"]["rules"]
        stage.expect("O5", f"{friend.name} plays by the new rules", rules == (await friend.status())["in_force"]["own_rules"], rules)
    await stage.whole(friends)

"""Trials of docs/PATCHES.md in which an order is written by somebody who has missed the last."""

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

/** Two people settle an island, through two real peers of a world of twelve. Each test leads on. */

import { biomeOf, catalog, type Client, inFolder, isSaved } from "@driftmoor/client/node";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import { button, launch, newPage, satchel, toggleOverview } from "./browser";
import { World } from "./world";

let world: World, browser: Browser, ada: Page, bob: Page, adas: Client, bobs: Client, meadow: number;
const faults: string[] = [];

beforeAll(async () => {
  [world, browser] = [await World.start(12), await launch()];
  [adas, bobs] = [inFolder(world.folder(0)), inFolder(world.folder(1))];
  [ada, bob] = [await newPage(browser, faults), await newPage(browser, faults)];
  await Promise.all([ada.goto(world.visit), bob.goto(world.page(1))]);
  for (const page of [ada, bob]) await toggleOverview(page);
  for (meadow = (await adas.until()).cell + 1; biomeOf(adas.hello!.world, meadow) !== "meadow";) meadow++;
});
afterEach(() => expect(faults.splice(0)).toEqual([]));
afterAll(async () => {
  [adas, bobs].forEach((client) => client?.close());
  await browser?.close();
  await world?.stop();
});

async function click(page: Page, ...names: string[]): Promise<void> {
  for (const name of names) await button(page, name).click();
}

async function sail(client: Client): Promise<void> {
  await expect.poll(async () => isSaved(await client.act({ sail: { cell: meadow } }))).toBe(true);
  await client.until(({ cell }) => cell === meadow);
}

/** Other tests click their way through gathering and crafting. */
async function make(client: Client, ...kinds: string[]): Promise<void> {
  for (const kind of kinds) {
    const recipe = catalog.recipes.find(({ makes }) => makes === kind);
    await make(client, ...(recipe?.cost.kinds ?? []));
    const node = client.scene!.view.nodes.findIndex((node) => node.kind === kind);
    await expect
      .poll(async () => isSaved(await client.act(recipe ? { craft: { kind } } : { gather: { node } })))
      .toBe(true);
    await expect.poll(async () => (await client.look()).satchel.crafts).toEqual([]);
  }
}

/** At a point of the page, near the middle of the island. */
async function build(design: string, x: number, y: number): Promise<void> {
  await click(ada, "Build", `Build ${design}`);
  await ada.getByText("Click where it should stand").waitFor();
  await ada.mouse.click(x, y);
  await button(ada, `Open ${design}`).waitFor();
}

test("a wild island is claimed, and a guest can change nothing on it", async () => {
  await click(ada, "Home");
  await ada.getByText("This island is not wild").waitFor();
  await sail(adas);
  await ada.locator(`.place[data-cell="${meadow}"]`).waitFor();
  await click(ada, "Home");
  await ada.getByLabel("The island's name").fill("Haven");
  await click(ada, "Claim it", "Close");
  await adas.until(({ satchel }) => satchel.home === meadow);
  await sail(bobs);
  await bob.getByRole("heading", { name: "Haven" }).waitFor();
  await make(bobs, "sunberry");
  await click(bob, "Build", "Build Cairn");
  await bob.getByText("Click where it should stand").waitFor();
  await bob.keyboard.press("Enter");
  await bob.locator(".outcomes .undone", { hasText: "somebody's homestead" }).waitFor();
});

test("its ground is laid with a stroke of the hand", async () => {
  await click(ada, "Ground", "Cobbles");
  await ada.getByText("Drag over the island").waitFor();
  await ada.mouse.move(440, 290);
  await ada.mouse.down();
  await ada.mouse.move(590, 290, { steps: 3 });
  await ada.mouse.up();
  await click(ada, "Done");
  const laid = async () => (await bobs.look()).view.homestead!.tiles.filter((tile) => tile === "cobbles").length;
  await expect.poll(laid).toBeGreaterThanOrEqual(8);
});

test("a garden is planted and moved, and a friend harvests it once the island is shared", async () => {
  await make(adas, "plank", "floatstone", "sunberry");
  await build("Garden", 480, 285);
  await click(ada, "Open Garden", "Move");
  await ada.getByText("Click where it should stand").waitFor();
  await ada.mouse.click(545, 285);
  await bobs.until(({ view }) => view.buildings[0]!.at.x > 128);
  await click(ada, "Open Garden", "Plant Sunberry", "Close");
  await button(ada, "Harvest Sunmelon").waitFor();
  expect(await button(bob, "Harvest Sunmelon").count()).toBe(0);
  await click(ada, "Home", "Share");
  await click(bob, "Harvest Sunmelon");
  await expect.poll(() => satchel(bob)).toEqual({ sunberry: 1, sunmelon: 1 });
  await click(ada, "Stop sharing", "Close", "Open Garden", "Remove", "Remove it for good");
  await bobs.until(({ view }) => view.buildings.length === 0 && view.homestead!.friends.length === 0);
});

test("a stall sells while its owner is away, and she sails home to the takings", async () => {
  await make(adas, "plank", "plank", "brick", "skyflax");
  await build("Market Stall", 480, 285);
  await click(ada, "Open Market Stall", "Put Skyflax");
  await ada.getByLabel("Price").selectOption("sunmelon");
  await click(ada, "Close");
  await bobs.until(({ view }) => view.homestead!.prices.length);
  await ada
    .getByRole("button", { name: /^Cross / })
    .first()
    .click();
  await bob.locator(".place", { hasText: " 1 here" }).waitFor();
  await click(bob, "Open Market Stall", "Buy Skyflax", "Pay one Sunmelon");
  await expect.poll(() => satchel(bob)).toEqual({ sunberry: 1, skyflax: 1 });
  await ada.locator(`.place:not([data-cell="${meadow}"])`).waitFor();
  await ada.locator(".outcomes .news", { hasText: "Takings to collect: 1 Sunmelon" }).waitFor();
  await click(ada, "Home", "Sail home", "Open Market Stall", "Take Sunmelon");
  await expect.poll(() => satchel(ada)).toEqual({ sunmelon: 1 });
});

test("befriending puts the friend's home on the map, and tells the friend", async () => {
  await click(bob, "Friends", "Befriend Ada");
  await ada.locator(".outcomes .news", { hasText: "Alder has befriended you" }).waitFor();
  await bob.getByText("Lives on Haven").waitFor();
  expect(await bob.locator(".friends [role=status]").textContent()).not.toContain("Stale");
  await click(bob, "Map");
  await bob.locator(".chart [title=Haven] .friend", { hasText: "Ada" }).waitFor();
});

/** Two people play the whole game, with its reach, time and wind, through two real peers of six. Each test leads on. */

import { execFile } from "node:child_process";
import { promisify } from "node:util";
import {
  ashore,
  type Client,
  count,
  inFolder,
  isSaved,
  kindInfo,
  limits,
  PATCH_BYTES,
  recipeFor,
  type Patch,
  catalog,
  leagues,
} from "@driftmoor/client/node";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import { button, launch, newPage, satchel, toggleOverview } from "./browser";
import { built } from "./repo";
import { World } from "./world";

let world: World, browser: Browser, ada: Page, bob: Page, adas: Client, bobs: Client, hearth: number, haven: number;
const faults: string[] = [];
/** While this is not null, what Bob's page asks to read is held back here. */
let heldReads: (() => void)[] | null = null;

beforeAll(async () => {
  [world, browser] = [await World.start(6, { sandbox: false }), await launch()];
  [adas, bobs] = [inFolder(world.folder(0)), inFolder(world.folder(1))];
  [ada, bob] = [await newPage(browser, faults), await newPage(browser, faults)];
  await bob.routeWebSocket(/api/, (page) => {
    const peer = page.connectToServer();
    page.onMessage((json) =>
      heldReads && String(json).includes('"read"') ? heldReads.push(() => peer.send(json)) : peer.send(json),
    );
  });
  await Promise.all([ada.goto(world.visit), bob.goto(world.page(1))]);
  for (const page of [ada, bob]) await toggleOverview(page);
  hearth = (await adas.until()).cell;
  haven = hearth + 1;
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

/** Sets the avatar to work until it has that many, and stops it with a step. */
async function gather(page: Page, kind: string, least: number): Promise<void> {
  await button(page, `Gather ${kindInfo(kind).name}`).press("Enter");
  await expect.poll(async () => (await satchel(page))[kind] ?? 0).toBeGreaterThanOrEqual(least);
  await page.keyboard.press("s");
}

/** Without the page, for what other tests click their way through. */
async function make(client: Client, ...kinds: string[]): Promise<void> {
  for (const kind of kinds) {
    const recipe = recipeFor(kind);
    await make(client, ...(recipe?.cost.kinds ?? []));
    const node = client.scene!.view.nodes.findIndex((node) => node.kind === kind);
    await expect
      .poll(async () => isSaved(await (recipe ? client.act({ craft: { kind } }) : client.gather(node))))
      .toBe(true);
    await expect.poll(async () => (await client.look()).satchel.crafts).toEqual([]);
  }
}

async function command(peer: number, ...words: string[]): Promise<string> {
  return (await promisify(execFile)(built("driftmoor"), ["--dir", world.folder(peer), ...words])).stdout;
}

test("gathering takes a walk and a while, goes on by itself, and is quicker with a pick", async () => {
  const ticks: number[] = [];
  adas.on(
    "event",
    ({ event, tick }, { view }) =>
      "gathered" in event && view.avatars[event.gathered.who]!.name === "Ada" && ticks.push(tick),
  );
  expect(await adas.act({ gather: { node: 0 } })).toHaveProperty("against_rules");
  await Promise.all([gather(ada, "driftwood", 3), gather(bob, "floatstone", 3)]);
  expect(ticks[1]! - ticks[0]!).toBeGreaterThanOrEqual(kindInfo("driftwood").takes);
  await gather(ada, "floatstone", 2);
  await click(ada, "Craft", "Craft Plank", "Craft Stone Pick", "Close");
  await expect.poll(() => satchel(ada)).toHaveProperty("stone_pick");
  const { vein } = catalog.biomes.find(({ id }) => id === adas.scene!.view.biome)!;
  await button(ada, `Gather ${kindInfo(vein).name}`).press("Enter");
  await ada.locator(".outcomes .undone", { hasText: "a better pick" }).waitFor();
});

test("both give to the Skyspire, and each sees the other's gift", async () => {
  expect(await command(0, "act", "gather", "driftwood")).toMatch(/^Saved/);
  const [wood, stone] = [
    count((await adas.look()).satchel.items, "driftwood"),
    count((await bobs.look()).satchel.items, "floatstone"),
  ];
  await click(ada, "Open Skyspire", "Give Driftwood");
  await click(bob, "Open Skyspire", "Give Floatstone");
  for (const page of [ada, bob]) {
    for (const words of [`${wood}/200`, `${stone}/300`]) await page.getByText(words, { exact: true }).waitFor();
    await click(page, "Close");
  }
  expect(await satchel(bob)).toEqual({});
});

test("friends see each other across the gap, find each other's home on the map, and write", async () => {
  await click(ada, "Friends", "Befriend Alder");
  await ada.getByText("No letters yet").waitFor();
  await click(ada, "Close", "Cross east");
  await ada.locator(`.place[data-cell="${haven}"]`).waitFor();
  expect(adas.scene!.satchel.wind).toBe(bobs.scene!.satchel.wind);
  await ada.locator(".way.west", { hasText: "5 there" }).waitFor();
  await click(ada, "Home");
  await ada.getByLabel("The island's name").fill("Haven");
  await click(ada, "Claim it", "Close", "Map", "Find Skyspire");
  await ada.locator(".map .growth", { hasText: /[1-9]\/300/ }).waitFor();
  await bob.locator(".way.east", { hasText: /Haven.*1 there/ }).waitFor();
  await click(bob, "Map", "Find Ada");
  await bob.locator(".chart [aria-pressed=true] .friend", { hasText: "Ada" }).waitFor();

  await click(bob, "Friends");
  await bob.getByLabel("Your letter").fill("<b>May I visit?");
  await click(bob, "Send");
  await ada.getByTitle("Unread letters").waitFor();
  await click(ada, "Friends");
  await ada.getByText("<b>May I visit?").waitFor();
  await click(ada, "Close");
  expect(await command(0, "act", "letter", "Alder", "Please", "do")).toMatch(/^Saved/);
  await bob.getByText("Please do").waitFor();
  expect(await command(1, "letters")).toMatch(/> <b>May I visit\?\n  < Please do/);
  await click(bob, "Close");
});

test("the ground is shaped by hand, and the page settles it again and again", async () => {
  const chunks = new Set<string>();
  const stop = adas.on(
    "event",
    ({ event }) => "settled" in event && event.settled.patch === 8 * 16 + 8 && chunks.add(event.settled.chunk.hash),
  );
  await click(ada, "Ground", "Hill");
  await ada.getByText("Drag over the island").waitFor();
  await ada.mouse.move(520, 281);
  await ada.mouse.down();
  for (let stroke = 0; stroke < 2000 && chunks.size < 3; stroke++)
    await ada.mouse.move(stroke % 2 ? 520 : 544, 281, { steps: 2 });
  await ada.mouse.up();
  await click(ada, "Done");
  stop();
  expect(chunks.size).toBeGreaterThanOrEqual(3);
});

test("an island grows to megabytes, and a friend who sails in acts there before its ground has come", async () => {
  const { shape } = adas.scene!.view;
  for (let y = 8; y < 256; y += 16) {
    const spots = Array.from({ length: 16 }, (_, n) => ashore(shape, { x: n * 16 + 8, y }));
    // A colour is speckled at its edge, so no two patches come out alike.
    expect(await adas.act({ sculpt: { brush: "heather", size: 7, spots } })).toHaveProperty("saved");
  }
  const settle = async ({ id: patch, chunk }: Patch) =>
    adas.act({ settle: { patch, old: chunk ? await adas.read(haven, chunk.hash) : "" } });
  const { terrain } = (await adas.look()).view;
  while (terrain.length) await Promise.all(terrain.splice(0, 8).map(settle));
  const patches = (await adas.audit(haven)).ledger.terrain.length;
  expect(patches * PATCH_BYTES).toBeGreaterThan(1_000_000);

  const { wind } = bobs.scene!.satchel;
  const far = hearth - 20 * adas.hello!.world.width;
  expect(await bobs.act({ sail: { cell: far } })).toEqual({ against_rules: { why: "becalmed" } });
  heldReads = [];
  await click(bob, "Friends", "Visit");
  await bob.getByText("The ground is still arriving").waitFor();
  expect((await bobs.look()).satchel.wind).toBe(wind - leagues(adas.hello!.world, hearth, haven));
  await gather(bob, "floatstone", 1);
  expect(await bob.locator(".arriving").count()).toBe(1);
  const held = heldReads;
  heldReads = null;
  held.forEach((read) => read());
  await bob.locator(".arriving").waitFor({ state: "detached" });
});

test("a puffling's down makes a breeze to sail by, and fireworks that call a friend to a festival", async () => {
  await click(bob, "Cross west");
  await gather(ada, "down", 5);
  await make(adas, "floatstone", "floatstone", "floatstone", "driftwood", "driftwood");
  const { wind } = adas.scene!.satchel;
  await click(ada, "Craft", "Craft Bottled Breeze", "Craft Fireworks", "Close");
  await ada.locator(".satchel button[data-kind=breeze]").click();
  await click(ada, "Uncork");
  await ada.locator(".wind", { hasText: `${wind + 5}` }).waitFor();
  await ada.locator(".satchel button[data-kind=fireworks]").click();
  await click(ada, "Call a festival");
  await bob.locator(".way.east", { hasText: "Festival" }).waitFor();
  await click(bob, "Friends", "Go there");
  await bob.locator(".place .festival", { hasText: "Ada's festival" }).waitFor();
  expect(bobs.scene!.view.festival!.ends - bobs.scene!.tick).toBeLessThanOrEqual(limits.FESTIVAL_TICKS);
});

test("a kiln fires a brick while its island is empty, and the ledger has the stone until it is collected", async () => {
  await make(adas, "brick", "brick", "brick", "brick", "driftwood", "driftwood", "floatstone");
  await click(ada, "Build", "Build Kiln");
  await ada.getByText("Click where it should stand").waitFor();
  await ada.mouse.click(480, 285);
  await click(ada, "Open Kiln", "Put Floatstone", "Close", "Home", "Share", "Close");
  const inKiln = async () =>
    (await bobs.audit(haven)).ledger.items.filter(([, place]) => typeof place === "object" && "chest" in place);
  await expect.poll(inKiln).toHaveLength(1);
  await bobs.until(({ view }) => view.homestead!.friends.length);
  await Promise.all([ada, bob].map((page) => click(page, "Cross west")));
  await Promise.all([adas, bobs].map((client) => client.until(({ cell }) => cell === hearth)));
  const { tick, view } = await bobs
    .audit(haven)
    .then(async ({ view }) => ({ view, tick: (await bobs.peek(haven)).tick }));
  await new Promise((resolve) => setTimeout(resolve, (view.homestead!.crops[0]!.ripe - tick) * 100));
  await click(bob, "Cross east");
  await click(bob, "Open Kiln", "Collect");
  await expect.poll(() => satchel(bob)).toHaveProperty("brick", 1);
  expect(await inKiln()).toEqual([]);
});

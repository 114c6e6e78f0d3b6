/** Two people play through two real peers of a world of twelve, which is harmed under them. Each test leads on. */

import { type Client, inFolder } from "@driftmoor/client/node";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, describe, expect, onTestFinished, test } from "vitest";
import { button, launch, newPage, satchel, staleMark, toggleOverview } from "./browser";
import { World } from "./world";

let world: World, browser: Browser, ada: Page, bob: Page, auditor: Client;
const faults: string[] = [];

beforeAll(async () => {
  [world, browser] = [await World.start(12), await launch()];
  auditor = inFolder(world.folder(0));
  [ada, bob] = [await newPage(browser, faults), await newPage(browser, faults)];
  await Promise.all([ada.goto(world.visit), bob.goto(world.page(1))]);
  for (const page of [ada, bob]) await toggleOverview(page);
});
beforeEach(() => world.mend());
afterEach(() => expect(faults.splice(0)).toEqual([]));
afterAll(async () => {
  auditor?.close();
  await browser?.close();
  await world?.stop();
});

const cellOf = async (page: Page) => Number(await page.locator(".place").getAttribute("data-cell"));

/** A page of the same peer, which has another origin if the peer has been restarted. */
async function current(page: Page, pathname: string): Promise<string> {
  const link = await page.locator(".top-right a").evaluate((it: HTMLAnchorElement) => it.href);
  return Object.assign(new URL(link), { pathname }).href;
}

/** Both pages come to show this, and the cell's own ledger agrees with them. */
async function expectSatchels(...wanted: Record<string, number>[]): Promise<void> {
  await expect.poll(() => Promise.all([satchel(ada), satchel(bob)])).toEqual(wanted);
  const cell = await cellOf(ada);
  const audited = async () => {
    const { items } = (await auditor.audit(cell)).ledger;
    return world.survey!.peers.slice(0, 2).map(({ id }) => {
      const kinds = items.filter(([, place]) => JSON.stringify(place).includes(id)).map(([{ kind }]) => kind);
      return Object.fromEntries(kinds.map((kind) => [kind, kinds.filter((other) => other === kind).length]));
    });
  };
  await expect.poll(audited).toEqual(wanted);
}

async function gather(page: Page, name: string, times: number): Promise<void> {
  for (let done = 0; done < times; done++) await button(page, `Gather ${name}`).click();
}

/** Leaves `taker` with the offer before them. */
async function offer(maker: Page, give: string, want: string, taker: Page): Promise<void> {
  for (const page of [maker, taker]) for (const key of ["Escape", "t"]) await page.keyboard.press(key);
  for (const step of [`Give ${give}`, `Ask for ${want}`, "Make the offer", "Close"]) await button(maker, step).click();

  await button(taker, "Accept").waitFor();
}

/**
 * Waits for a coordinator of a later epoch. The dead one stays dead, unless it was a player's own peer, without which
 * a page can show nothing: the launcher restarts Ada's, and this restarts Bob's.
 */
async function failover(epoch: number): Promise<void> {
  await expect.poll(() => world.here?.epoch).toBeGreaterThan(epoch);
  if (world.survey!.peers[1]!.state === "killed") world.order("heal");
}

describe("two players", () => {
  test("gather, craft and trade", async () => {
    await gather(ada, "Driftwood", 2);
    await gather(bob, "Floatstone", 3);
    await expectSatchels({ driftwood: 2 }, { floatstone: 3 });
    await ada.keyboard.press("c");
    await button(ada, "Craft Plank").click();
    await expectSatchels({ plank: 1 }, { floatstone: 3 });
    await offer(ada, "Plank", "Floatstone", bob);
    await button(bob, "Accept").click();
    await expectSatchels({ floatstone: 1 }, { floatstone: 2, plank: 1 });
    expect(await ada.locator(".goals .met").count()).toBe(3);
  });

  test("lose and gain nothing when the coordinator is killed just as one accepts", async () => {
    const { epoch } = world.here!;
    await offer(bob, "Plank", "Floatstone", ada);
    await button(ada, "Accept").focus();
    await ada.keyboard.press("Enter");
    world.order("kill_coordinator");
    await failover(epoch);
    await expectSatchels({ plank: 1 }, { floatstone: 3 });
  });

  test("finish a trade that is accepted while the coordinator lies dead", async () => {
    const { epoch } = world.here!;
    await offer(ada, "Plank", "Floatstone", bob);
    await button(bob, "Accept").focus();
    world.order("kill_coordinator");
    await expect.poll(() => world.survey?.news, { interval: 1 }).toMatch(/^Killed the coordinator/);
    await bob.keyboard.press("Enter");
    await failover(epoch);
    await expectSatchels({ floatstone: 1 }, { floatstone: 2, plank: 1 });
  });

  test.for(["Kill the majority", "Split the network"])("see the stale mark come and go: %s", async (harm) => {
    const atlas = await ada.context().newPage();
    await atlas.goto(await current(ada, "/atlas"));
    await atlas.getByRole("region", { name: "This cell" }).getByText("current").waitFor();
    expect(await staleMark(ada).count()).toBe(0);
    await button(atlas, harm).click();
    await staleMark(ada).waitFor();
    await atlas.getByText(/^stale: /).waitFor();
    await button(atlas, "Heal").click();
    await staleMark(ada).waitFor({ state: "detached" });
    await atlas.close();
    await expectSatchels({ floatstone: 1 }, { floatstone: 2, plank: 1 });
  });

  test("build a chest, pass things through it and over the ground, write and paint", async () => {
    await bob.keyboard.press("Escape");
    await gather(bob, "Driftwood", 1);
    await expectSatchels({ floatstone: 1 }, { floatstone: 2, plank: 1, driftwood: 1 });
    await bob.keyboard.press("b");
    await bob.getByLabel("Inscription").fill("Help yourself");
    await button(bob, "Build Chest").click();
    await bob.getByText("Click where it should stand").waitFor();
    await bob.mouse.click(512, 250);
    for (const step of ["Open Chest", "Put Floatstone", "Close"]) await button(bob, step).click();
    for (const step of ["Open Chest", "Take Floatstone", "Close"]) await button(ada, step).click();
    await expectSatchels({ floatstone: 2 }, { floatstone: 1 });

    await bob.keyboard.press("i");
    await bob.keyboard.press("Enter");
    await button(bob, "Drop one").click();
    await button(ada, "Pick up Floatstone").press("Enter");
    await expectSatchels({ floatstone: 3 }, {});

    await ada.keyboard.press("l");
    await ada.getByLabel("Your entry").fill("Thank you");
    await button(ada, "Write").click();
    await expect.poll(() => ada.locator(".logbook li p").allTextContents()).toEqual(["Thank you", "Help yourself"]);
    for (const step of ["Paint", "Fill", "Hang it up"]) await button(ada, step).click();
    await expect.poll(async () => (await auditor.look()).view.mural?.len).toBe(640);
  });

  test("cross a border, sail after each other, and find it all as it was after a reload", async () => {
    const home = await cellOf(ada);
    await ada
      .getByRole("button", { name: /^Cross / })
      .first()
      .click();
    await expect.poll(() => cellOf(ada)).not.toBe(home);
    await bob.keyboard.press("m");
    await bob.getByRole("spinbutton").fill(`${await cellOf(ada)}`);
    await button(bob, "Set sail").click();
    await ada.locator(".place", { hasText: " 2 here" }).waitFor();
    await ada.goto(await current(ada, "/"));
    await ada.locator(".tag", { hasText: "Alder" }).waitFor({ state: "attached" });
    await expectSatchels({ floatstone: 3 }, {});
  });

  test("find their goals and a new name in another browser", async () => {
    for (const step of ["Help & invite", "Change your name"]) await button(bob, step).click();
    await bob.getByRole("textbox", { name: "Your name" }).fill("Bob");
    await button(bob, "That is me").click();
    await ada.locator(".tag", { hasText: "Bob" }).waitFor({ state: "attached" });
    const elsewhere = await newPage(browser, faults);
    await elsewhere.goto(world.page(1));
    await elsewhere.locator(".tag.mine", { hasText: "Bob" }).waitFor({ state: "attached" });
    expect(await elsewhere.locator(".goals .met").count()).toBe(4);
    await elsewhere.context().close();
  });
});

test("the page draws with WebGL under the peer's content security policy", async () => {
  const browser = await launch({ webgl: true });
  onTestFinished(() => browser.close());
  const page = await newPage(browser, faults);
  await page.goto(world.page(2));
  await page.locator(".tag.mine").waitFor({ state: "attached" });
  expect(await page.locator("canvas").evaluate((it: HTMLCanvasElement) => !!it.getContext("webgl2"))).toBe(true);
});

test("a player's own peer offers no way to harm the world", async () => {
  await bob.goto(await current(bob, "/atlas"));
  await bob.getByRole("region", { name: "This cell" }).waitFor();
  expect(await bob.getByRole("button").count()).toBe(0);
});

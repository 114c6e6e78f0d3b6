/** A slip of the hand does nothing for good, and a refusal costs nothing that was typed or chosen. */

import type { Locator } from "playwright-core";
import { expect, test } from "vitest";
import { button, toggleOverview } from "./browser";
import {
  actionsSoFar,
  BO,
  carry,
  click,
  outcome,
  page,
  peer,
  picture,
  playWithPuppet,
  reopen,
  settle,
} from "./scripted";

playWithPuppet();

/** As slow as a system may be set to allow, so that the page has long changed by its second half. */
async function slowDoubleClick(target: Locator): Promise<void> {
  await target.click();
  await page.waitForTimeout(900);
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
  // A stroke of the brush is sent a little later.
  await page.waitForTimeout(300);
}

async function holdEnter(target: Locator): Promise<void> {
  await target.focus();
  for (let repeat = 0; repeat < 3; repeat++) await page.keyboard.down("Enter").then(() => page.waitForTimeout(600));
  await page.keyboard.up("Enter");
}

/** A touch screen counts each tap as a first click. */
async function doubleTap(target: Locator): Promise<void> {
  await target.evaluate(async (it: HTMLElement) => {
    it.click();
    await new Promise((resolve) => setTimeout(resolve, 150));
    it.click();
  });
}

async function refuse(index: number): Promise<void> {
  await expect.poll(() => peer.actions[index]).toBeDefined();
  peer.say({ type: "outcome", id: peer.actions[index]!.id, outcome: { refused: { why: "no_majority" } } });
  await outcome("pending").waitFor({ state: "detached" });
  await outcome("undone").last().waitFor();
}

test.each([
  ["Home", "Abandon", "Leave it all to anybody", { abandon: {} }],
  ["Open Garden", "Remove", "Remove it for good", { remove: { building: 1 } }],
  ["Open Garden", "Plant Skyflax", "Dig up the Sunmelon", { plant: { garden: 1, item: "2.0" } }],
])("in %s, %s takes a second press that is meant", async (window, name, again, action) => {
  settle("garden");
  peer.scene.view.homestead!.crops = [{ building: 1, kind: "sunmelon", ripe: 9999 }];
  carry("skyflax");
  await click(window);
  for (const slip of [slowDoubleClick, doubleTap, holdEnter]) {
    await slip(button(page, name));
    if (slip === holdEnter) await picture(name);
    expect(await actionsSoFar(), slip.name).toEqual([]);
  }
  await click(name, again);
  expect(await actionsSoFar()).toEqual([action]);
});

test.each([
  ["Ground", "Level"],
  ["Build", "Build Signpost"],
])("a double click in %s on %s does nothing to the island behind", async (window, name) => {
  carry("plank");
  await toggleOverview(page);
  await click(window);
  await slowDoubleClick(button(page, name));
  expect(await actionsSoFar()).toEqual([]);
});

test("a double click on Stop sharing does not share again", async () => {
  settle("cairn");
  peer.arrive(BO, "Bo");
  peer.commit([{ shared: { who: 0, player: BO } }]);
  peer.onRequest = (it) => it.type === "act" && peer.save(it.id, { unshared: { who: 0, player: BO } });
  await click("Home");
  await slowDoubleClick(button(page, "Stop sharing"));
  expect(await actionsSoFar()).toEqual([{ unshare: { player: BO } }]);
});

test("a double click on a button that stays as it is counts twice", async () => {
  carry("driftwood", "driftwood", "driftwood", "driftwood");
  await click("Craft");
  await button(page, "Craft Plank").dblclick();
  expect(await actionsSoFar()).toHaveLength(2);
});

test("two clicks on Accept that come before the page is redrawn accept once", async () => {
  peer.arrive(BO, "Bo");
  peer.scene.view.avatars[1]!.offer = { id: 1, to: null, give: [{ id: "3.0", kind: "amber" }], want: [], lapses: 9999 };
  peer.show(peer.scene);
  await click("Trade");
  await button(page, "Accept").evaluate((it: HTMLElement) => (it.click(), it.click()));
  expect(await actionsSoFar()).toEqual([{ accept: { from: 1, offer: 1 } }]);
});

/** Puts the pointer on it, and returns a click at that spot. */
async function aimAt(target: Locator): Promise<() => Promise<void>> {
  await target.click({ trial: true });
  const { x, y, width, height } = (await target.boundingBox())!;
  await page.waitForTimeout(300);
  return () => page.mouse.click(x + width / 2, y + height / 2);
}

test.each([
  ["is withdrawn", 1024, 576],
  ["is withdrawn", 390, 844],
  ["has another put before it", 1024, 576],
])("an offer that %s keeps its row under the pointer, %i pixels wide", async (change, width, height) => {
  await page.setViewportSize({ width, height });
  const offer = (id: number, to: number | null = null) => {
    peer.scene.view.avatars[id]!.offer = { id, to, give: [{ id: `3.${id}`, kind: "amber" }], want: [], lapses: 9999 };
    peer.show(peer.scene);
  };
  for (const id of [1, 2, 3]) peer.arrive(`${id + 1}`.repeat(64), `Seller ${id}`);
  [1, 2].forEach((id) => offer(id));
  await click("Trade");
  const press = await aimAt(button(page, "Accept"));
  if (change === "is withdrawn") {
    peer.scene.view.avatars[1]!.offer = null;
    peer.show(peer.scene);
  } else offer(3, 0);
  await page.waitForTimeout(1500);
  await picture(`trade-${change.length}-${width}`);
  await press();
  await page.keyboard.press("Escape");
  expect(await actionsSoFar()).toEqual(change === "is withdrawn" ? [] : [{ accept: { from: 1, offer: 1 } }]);
});

test("a button that slides into another's place takes no click until it can have been seen", async () => {
  settle("cairn");
  const CY = "3".repeat(64);
  peer.arrive(BO, "Bo");
  peer.arrive(CY, "Cy");
  // Whatever the machine's speed, the click comes before the player could have reacted.
  await page.clock.install();
  await reopen();
  await click("Home");
  const press = await aimAt(button(page, "Share"));
  await page.clock.pauseAt(Date.now() + 60_000);
  const { avatars } = peer.scene.view;
  [avatars[1], avatars[2]] = [avatars[2]!, avatars[1]!];
  peer.show(peer.scene);
  const first = async () => (await page.clock.runFor(20), page.locator(".keepers .guest").first().innerText());
  await expect.poll(first).toContain("Cy");
  await press();
  await page.clock.resume();
  expect(await actionsSoFar()).toEqual([]);
  await click("Share");
  expect(await actionsSoFar()).toEqual([{ share: { player: CY } }]);
});

test("a refused line of chat comes back, and waits for one that is being typed", async () => {
  const field = page.getByLabel("Say something");
  await field.fill("first");
  await field.press("Enter");
  await refuse(0);
  await expect.poll(() => field.inputValue()).toBe("first");
  await field.press("Enter");
  await field.fill("second");
  await outcome("pending").waitFor();
  await refuse(1);
  await field.press("Enter");
  await expect.poll(() => peer.actions[2]?.action).toEqual({ say: { text: "second" } });
  await expect.poll(() => field.inputValue()).toBe("first");
});

test.each([
  ["Your entry", ["Logbook"], ["Write", "Close"], ["Logbook"]],
  ["Your name", ["Help & invite", "Change your name"], ["That is me"], []],
  ["Inscription", ["Build"], ["Build Cairn"], ["Build"]],
])("what was typed as %s is still there after a refusal", async (name, open, send, reopen) => {
  carry("plank");
  await click(...open);
  await page.getByRole("textbox", { name }).fill("Wren");
  await click(...send);
  if (name === "Inscription")
    await page
      .getByText("Click where")
      .waitFor()
      .then(() => page.keyboard.press("Enter"));
  await refuse(0);
  await click(...reopen);
  expect(await page.getByRole("textbox", { name }).inputValue()).toBe("Wren");
});

test("a refused offer can be made again as it was", async () => {
  await click("Trade", "Ask for Plank", "Make the offer");
  await refuse(0);
  await click("Make the offer");
  const offer = { to: null, give: [], want: ["plank"] };
  expect(await actionsSoFar()).toEqual([{ offer }, { offer }]);
});

test("no key moves the avatar behind an open window", async () => {
  await click("Craft");
  await page.getByRole("dialog").waitFor();
  for (const key of ["ArrowDown", "d", "Shift+ArrowUp", "e"]) await page.keyboard.press(key);
  expect(await actionsSoFar()).toEqual([]);
});

test("Tab stays on the screen, and inside an open window", async () => {
  const focused = () =>
    page.evaluate(() => {
      const it = document.activeElement!;
      const { left, top, right, bottom } = it.getBoundingClientRect();
      const isSeen = right >= 0 && bottom >= 0 && left <= innerWidth && top <= innerHeight;
      return !isSeen ? "unseen" : it.closest(".window") ? "window" : it.matches(".hotspot") ? "island" : "edge";
    });
  const visit = async (key: string) => {
    const places = new Set<string>();
    for (let stop = 0; stop < 40; stop++) places.add(await page.keyboard.press(key).then(focused));
    return [...places].sort();
  };
  // Out of the overview, most of the island is off the screen.
  await page.reload();
  await page.locator(".tag").waitFor({ state: "attached" });
  expect(await visit("Tab")).toEqual(["edge", "island"]);
  await click("Home");
  await page.getByRole("dialog").waitFor();
  for (const key of ["Tab", "Shift+Tab"]) expect(await visit(key)).toEqual(["window"]);
});

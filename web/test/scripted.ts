/** A fresh page and its {@link Puppet} for each test of a file. */

import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect } from "vitest";
import { button, launch, newPage, toggleOverview } from "./browser";
import { ME, Puppet } from "./puppet";

export let page: Page, peer: Puppet;
export const BO = "2".repeat(64);

export function playWithPuppet(): void {
  let browser: Browser;
  const faults: string[] = [];
  beforeAll(async () => void (browser = await launch()));
  afterAll(() => browser.close());
  beforeEach(async () => {
    [peer, page] = [await Puppet.start(), await newPage(browser, faults)];
    await page.goto(peer.page);
    await page.locator(".tag").waitFor({ state: "attached" });
    await toggleOverview(page);
  });
  afterEach(async () => {
    await page.context().close();
    await peer.stop();
    expect(faults.splice(0)).toEqual([]);
  });
}

/** The page asks its peer for everything anew. */
export async function reopen(): Promise<void> {
  await page.reload();
  await page.locator(".tag.mine").waitFor({ state: "attached" });
}

export const outcome = (state: string, hasText = "") => page.locator(`.outcomes .${state}`, { hasText });

export async function click(...names: string[]): Promise<void> {
  for (const name of names) await button(page, name).click();
}

/** All that the page has asked to do. A line of chat is sent after them, so none is still on its way. */
export async function actionsSoFar() {
  const text = `sentinel ${peer.actions.length}`;
  await page.getByLabel("Say something").fill(text);
  await page.keyboard.press("Enter");
  await page.getByLabel("Say something").blur();
  await expect.poll(() => peer.actions.at(-1)?.action).toEqual({ say: { text } });
  return peer.actions.map(({ action }) => action).filter((action) => !("say" in action));
}

/** Makes the island a homestead with one building, whose id is 1. */
export function settle(design: string, kinds: string[] = [], owner = { player: ME, name: "Ada" }): void {
  const { view, satchel, cell } = peer.scene;
  const items = kinds.map((kind, serial) => ({ id: `1.${serial}`, kind }));
  view.homestead = { title: "Haven", owner, friends: [], tiles: [], crops: [], prices: [] };
  view.buildings = [{ id: 1, design, at: { x: 140, y: 150 }, items }];
  if (owner.player === ME) satchel.home = cell;
  peer.show(peer.scene);
}

export function carry(...kinds: string[]): void {
  peer.scene.satchel.items = kinds.map((kind, serial) => ({ id: `2.${serial}`, kind }));
  peer.show(peer.scene);
}

/** For a person to look at, if `SCREENSHOTS` names a folder. */
export async function picture(name: string): Promise<void> {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });
}

/** What a visitor's page shows on a phone: of the key, of what a visitor cannot do, and of a world that has gone on. */

import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, expect, test, vi } from "vitest";
import { blockStorage, button, launch, newPage } from "./browser";
import { LonePeer } from "./lone-peer";

const faults: string[] = [];
let browser: Browser;
beforeAll(async () => void (browser = await launch()));
afterAll(() => browser.close());
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  expect(faults.splice(0)).toEqual([]);
});

/** Below the ports that peers and the system pick, and above those of `visit.test.ts`. */
const DOOR = `127.0.0.1:${15_000 + (process.pid % 3_000)}`;

async function knock(prepare?: (page: Page) => Promise<void>): Promise<[Page, LonePeer]> {
  const peer = new LonePeer(["--door", `http://${DOOR}`, "--door-listen", DOOR]);
  await peer.start();
  const link = await vi.waitFor(() => peer.ask("invite", "--link"), { timeout: 90_000, interval: 200 });
  const page = await newPage(browser, faults, { width: 390, height: 720 });
  await prepare?.(page);
  await page.goto(link);
  return [page, peer];
}

async function enter(page: Page): Promise<void> {
  await page.getByLabel("Your name").fill("Cy");
  await button(page, "Play").click();
  await page.locator(".tag.mine").waitFor({ state: "attached" });
}

async function picture(page: Page, name: string): Promise<void> {
  if (process.env.SCREENS) await page.screenshot({ path: `${process.env.SCREENS}/${name}.png` });
}

test("the key shows whole, and counts as saved only once it has been copied itself", async () => {
  const [page] = await knock();
  await enter(page);
  const sheet = page.getByLabel("Your key and link");
  const copyFrom = async (words: string) => {
    await sheet.focus();
    await sheet.evaluate(
      (it: HTMLTextAreaElement, words) => it.setSelectionRange(it.value.indexOf(words), 9999),
      words,
    );
    await page.keyboard.press("ControlOrMeta+c");
    await button(page, "Close").click();
    return page.locator("#door .key").innerText();
  };
  await button(page, "Save your key").click();
  await picture(page, "visit-key-whole");
  expect(await sheet.evaluate((it) => it.scrollHeight - it.clientHeight)).toBeLessThanOrEqual(1);
  expect(await copyFrom("http://")).toBe("Save your key");
  await button(page, "Save your key").click();
  expect(await copyFrom("DRIFTMOOR-SECRET-KEY-")).toBe("Your key");
});

test("a name is not cut at the entrance, and Help offers neither the atlas nor an invite", async () => {
  const [page] = await knock();
  const name = page.getByLabel("Your name");
  await name.fill("Bartholomew Cubbins II");
  expect(await name.evaluate((it: HTMLInputElement) => it.validationMessage)).toBe("This is too long by 2 characters.");
  await enter(page);
  await page.setViewportSize({ width: 844, height: 390 });
  await picture(page, "visit-sideways");
  await page.getByRole("button", { name: "Help" }).click();
  await page.getByText("A visitor cannot invite").waitFor();
  await picture(page, "visit-help");
  expect([await page.locator("a[href*=atlas]").count(), await button(page, "Invite a friend").count()]).toEqual([0, 0]);
});

test("with its storage blocked the page plays, and says that it has the only copy of the key", async () => {
  const [page] = await knock(blockStorage);
  await enter(page);
  await button(page, "Save your key").click();
  expect(await page.getByRole("dialog").innerText()).toContain("This browser stores nothing");
});

test("a page that is open across `refound` says to ask for a new link", async () => {
  const [page, peer] = await knock();
  await enter(page);
  peer.ask("refound");
  await page.locator(".banner", { hasText: /successor.* ask for a new link/i }).waitFor();
  await picture(page, "visit-successor");
});

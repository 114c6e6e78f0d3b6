/**
 * Takes a picture of every screen, in three sizes: `npm run screens -- ADDRESS DIR`, with the address that
 * `cargo xtask play` prints. It kills the cell's majority on the way, and heals it.
 */

import type { Page } from "playwright-core";
import { TOOLS } from "../src/game/keys";
import { button, launch, newPage, staleMark } from "./browser";

const [address, dir] = process.argv.slice(2) as [string, string];
const SIZES = [
  { width: 390, height: 844 },
  { width: 1280, height: 720 },
  { width: 1920, height: 1080 },
];

async function shoot(page: Page, name: string): Promise<void> {
  for (const size of SIZES) {
    await page.setViewportSize(size);
    await page.waitForTimeout(1200);
    await page.screenshot({ path: `${dir}/${name}-${size.width}.png` });
  }
}

const browser = await launch();
const game = await newPage(browser, [], SIZES[1]);
await game.goto(address);
await game.locator(".tag.mine").waitFor({ state: "attached" });
if (await game.getByRole("dialog").count()) {
  await game.getByRole("textbox", { name: "Your name" }).fill("Wren");
  await shoot(game, "name");
  await button(game, "That is me").click();
}
await shoot(game, "arrival");
await game.keyboard.press("z");
await shoot(game, "overview");
await game.keyboard.press("z");
for (let times = 0; times < 4; times++) await game.keyboard.press("e", { delay: 500 });
for (const { key, name } of [...TOOLS, { key: "?", name: "help" }]) {
  await game.keyboard.press(key);
  await shoot(game, name);
  await game.keyboard.press("Escape");
}

const atlas = await game.context().newPage();
await atlas.goto(new URL("/atlas", address).href);
await atlas.waitForTimeout(10_000);
await shoot(atlas, "atlas");
await button(atlas, "Kill the majority").click();
await staleMark(game).waitFor();
await game.keyboard.press("e");
await shoot(game, "stale");
await shoot(atlas, "atlas-harmed");
await button(atlas, "Heal").click();
await staleMark(game).waitFor({ state: "detached" });
await browser.close();

/**
 * A phone that opens a link and types a name, for `crates/node/tests/routers`, which runs this inside a house.
 *
 * It prints how many milliseconds that took. Then each line of its input is `say WORDS` or `see WORDS`, and it prints a line
 * once its page shows those words.
 */

import { createInterface } from "node:readline";
import { chromium } from "playwright-core";
import { button } from "./browser";

const [link, name] = process.argv.slice(2) as [string, string];
// The door's certificate is the test's own.
const args = ["--disable-3d-apis", "--ignore-certificate-errors", "--no-proxy-server"];
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args });
const screen = { viewport: { width: 390, height: 780 }, hasTouch: true, isMobile: true };
const page = await browser.newPage({ ...screen, reducedMotion: "reduce" });
page.setDefaultTimeout(90_000);

const [began, steps] = [Date.now(), [] as string[]];
await page.goto(link);
await page.getByLabel("Your name").fill(name);
steps.push(`${Date.now() - began} ms to the name`);
await button(page, "Play").tap();
await page.locator(".splash").waitFor({ state: "detached" });
const chat = page.getByLabel("Say something");
await chat.waitFor();
console.log(`${steps.join()}, ${Date.now() - began} ms to play`);

for await (const line of createInterface(process.stdin)) {
  const [verb, words] = line.split(" ") as [string, string];
  if (verb === "say") await chat.fill(words).then(() => chat.press("Enter"));
  await page.getByText(words).first().waitFor({ state: "attached" });
  if (process.env.SCREENS) await page.screenshot({ path: `${process.env.SCREENS}/five-friends.png` });
  console.log(words);
}
await browser.close();

/** The game's page on a phone, in a crowd, and with the keyboard alone. */

import { expect, test } from "vitest";
import { BO, click, page, peer, picture, playWithPuppet, reopen, settle } from "./scripted";

playWithPuppet();

const say = (who: number, ...texts: string[]) => peer.commit(texts.map((text) => ({ said: { who, text } })));
const numbered = (from: number, count: number) => Array.from({ length: count }, (_, line) => `line ${from + line}`);

test("on a phone the ways can be hit with a finger, and the chat shows several lines", async () => {
  await page.setViewportSize({ width: 390, height: 844 });
  peer.arrive(BO, "Bo");
  say(1, ...numbered(0, 8));
  await page.getByText("line 7").first().waitFor();
  await picture("phone");
  const ways = await page.locator(".way").all();
  expect(ways.length).toBeGreaterThan(0);
  for (const way of ways) expect((await way.boundingBox())!.height).toBeGreaterThanOrEqual(44);
  const [list, line] = [
    await page.locator(".chat ol").boundingBox(),
    await page.locator(".chat li").first().boundingBox(),
  ];
  expect(list!.height / line!.height).toBeGreaterThan(4);
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
});

test("chat that is scrolled back holds its place, and says that there are newer lines", async () => {
  peer.arrive(BO, "Bo");
  say(1, ...numbered(0, 20));
  const line = (number: number) => page.locator(".chat li", { hasText: new RegExp(`line ${number}$`) });
  await line(19).waitFor();
  await page.locator(".chat ol").evaluate((list) => {
    list.scrollTop = -100;
    return new Promise((resolve) => list.addEventListener("scroll", resolve));
  });
  const before = await line(12).boundingBox();
  say(1, ...numbered(20, 40));
  await page.getByRole("button", { name: "Newer lines" }).waitFor();
  expect(await line(12).boundingBox()).toEqual(before);
  await picture("newer");
  await page.getByRole("button", { name: "Newer lines" }).click();
  await line(59).waitFor();
});

test("typing on after a line of chat walks nowhere", async () => {
  await page.evaluate(() => (document.activeElement as HTMLElement).blur());
  await page.keyboard.press("Enter");
  await page.keyboard.type("hello\nwas that sad\n");
  const said = () => peer.actions.map(({ action }) => action);
  await expect.poll(said).toEqual([{ say: { text: "hello" } }, { say: { text: "was that sad" } }]);
  await page.keyboard.press("Enter");
  await page.keyboard.press("t");
  await page.getByRole("dialog", { name: "Trade" }).waitFor();
});

test("in a crowd a friend is marked, and Trade finds one offer among many", async () => {
  settle("cairn");
  const key = (number: number) => `${number}`.padEnd(64, "a");
  for (let number = 101; number <= 160; number++) peer.arrive(key(number), `Guest ${number}`);
  const offers = Array.from({ length: 60 }, (_, index) => index + 1);
  peer.commit(offers.map((who) => ({ offered: { who, offer: who, to: null, give: [], want: ["amber"] } })));
  await reopen();
  await click("Friends");
  await page.getByLabel("Find somebody").fill("guest 160");
  await click("Befriend Guest 160");
  await page.keyboard.press("Escape");
  await expect.poll(() => page.locator(".tag.friend bdi").allTextContents()).toEqual(["Guest 160"]);
  await picture("friend");
  await click("Trade");
  await page.getByLabel("Find somebody").fill("guest 159");
  await expect.poll(() => page.locator(".offers .who bdi").allTextContents()).toEqual(["Guest 159"]);
  expect(await page.locator(".proposal option").count()).toBe(2);
  await picture("search");
});

/** What one player does to another who has the page open, on real peers. */

import { execFileSync } from "node:child_process";
import { inFolder, isSaved } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { launch, newPage } from "./browser";
import { built } from "./repo";
import { World } from "./world";

/** Ada is the founder, and the page is Bo's. */
async function neighbours() {
  const [world, browser, faults] = [await World.start(3), await launch(), []];
  const [ada, bo] = [inFolder(world.folder(0)), inFolder(world.folder(1))];
  onTestFinished(async () => {
    [ada, bo].forEach((client) => client.close());
    await Promise.all([browser.close(), world.stop()]);
    expect(faults).toEqual([]);
  });
  const page = await newPage(browser, faults);
  await page.goto(world.page(1));
  await page.locator(".tag.mine").waitFor({ state: "attached" });
  for (const client of [ada, bo]) await expect.poll(() => client.act({ say: { text: "hello" } })).toSatisfy(isSaved);
  return { world, ada, bo, page };
}

test("a forgotten friend who takes a new name stays forgotten, until he writes", async () => {
  const { ada, bo, page } = await neighbours();
  const [me, friend] = [ada.hello!.player, bo.hello!.player];
  const friends = async () => (await ada.peek(null)).friends.map(({ name }) => name);
  const hisLastCard = async () => (await bo.peek(null)).friends[0]?.sent.at(-1)?.sent ?? 0;

  // His page answers her card with his own.
  await ada.post(friend, { letter: { name: "Ada", letter: { sent: 1, text: "", home: null, festival: null } } });
  await expect.poll(friends).toHaveLength(1);
  let answered = 0;
  await expect.poll(async () => (answered = await hisLastCard())).toBeGreaterThan(0);
  await ada.post(me, { forget: { friend } });
  await expect.poll(friends).toEqual([]);

  await expect.poll(() => bo.act({ rename: { name: "Robin" } })).toSatisfy(isSaved);
  // He keeps a copy only of what her mailbox has had.
  await expect.poll(hisLastCard).toBeGreaterThan(answered);
  const { version } = await ada.audit((await ada.peek(null)).cell);
  await expect.poll(() => ada.peek(null)).toSatisfy((it) => it.version >= version);
  expect(await friends()).toEqual([]);

  await page.getByRole("button", { name: "Friends" }).click();
  await page.getByLabel("Your letter").fill("It is me");
  await page.keyboard.press("Enter");
  await expect.poll(friends).toEqual(["Robin"]);
});

test("a forgotten friend's late answer does not bring him back", async () => {
  const { world, ada, bo, page } = await neighbours();
  const [me, friend] = [ada.hello!.player, bo.hello!.player];
  const friends = async () => (await ada.mailbox()).friends;
  const letter = { sent: 1, text: "", home: null, festival: null };
  await page.goto("about:blank");
  expect(await ada.post(friend, { letter: { name: "Ada", letter } })).toBe("posted");
  await ada.post(me, { keep_copy: { friend, name: "Bo", letter } });
  await expect.poll(friends).toMatchObject([{ received: [] }]);
  await ada.post(me, { forget: { friend } });
  await expect.poll(friends).toEqual([]);
  await page.goto(world.page(1));
  // His page keeps its copy only once her mailbox has had the answer.
  await expect.poll(async () => (await bo.mailbox()).friends).toMatchObject([{ player: me, sent: [{ text: "" }] }]);
  expect(await friends()).toEqual([]);
});

test("printing letters makes room, though they all have one date", async () => {
  const { world, ada, bo } = await neighbours();
  for (let nonce = 1; nonce <= 17; nonce++) {
    const letter = { sent: 1000, text: `number ${nonce}`, home: null, festival: null };
    await expect.poll(() => ada.post(bo.hello!.player, { letter: { name: "Ada", letter, nonce } })).toBe("posted");
    const print = () => execFileSync(built("driftmoor"), ["letters", "--dir", world.folder(1)], { encoding: "utf8" });
    if (nonce % 8 === 0) await expect.poll(print).toContain(letter.text);
  }
});

test("a mute on the command line reaches an open page, and so does its end", async () => {
  const { world, ada, bo, page } = await neighbours();
  const { cell } = await bo.look();
  while ((await ada.look()).cell !== cell) await ada.act({ sail: { cell } });
  await expect.poll(() => ada.act({ say: { text: "buy gold" } })).toSatisfy(isSaved);
  const line = page.getByText("buy gold").first();
  const run = (verb: string) => execFileSync(built("driftmoor"), ["--dir", world.folder(1), verb, ada.hello!.player]);
  await line.waitFor();
  run("mute");
  await line.waitFor({ state: "detached" });
  run("unmute");
  await line.waitFor();
});

test("a banned player's line comes back with the reason", async () => {
  const { ada, bo, page } = await neighbours();
  const ban = { ban: { players: [bo.hello!.player], seconds: null } };
  await expect.poll(() => ada.moderate(ban)).toMatchObject({ count: 1 });
  await expect.poll(async () => (await bo.status()).admission.state).toBe("banned");
  await page.getByLabel("Say something").fill("Why so quiet?");
  await page.keyboard.press("Enter");
  await page.locator(".outcomes").getByText("You are banned from this world").waitFor();
  await expect.poll(() => page.getByLabel("Say something").inputValue()).toBe("Why so quiet?");
  expect(await page.locator(".chat .pending").count()).toBe(0);
});

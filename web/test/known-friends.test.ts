/** The known issues of the game's page that take real peers. */

import { inFolder, isSaved } from "@driftmoor/client/node";
import { expect, onTestFinished } from "vitest";
import { launch, newPage } from "./browser";
import { knownIssue } from "./known";
import { World } from "./world";

knownIssue("a forgotten friend returns with a new name", async () => {
  const [world, browser] = [await World.start(3), await launch()];
  const [ada, bo] = [inFolder(world.folder(0)), inFolder(world.folder(1))];
  onTestFinished(async () => {
    [ada, bo].forEach((client) => client.close());
    await Promise.all([browser.close(), world.stop()]);
  });
  const page = await newPage(browser, []);
  await page.goto(world.page(1));
  await page.locator(".tag.mine").waitFor({ state: "attached" });
  for (const client of [ada, bo]) await expect.poll(() => client.act({ say: { text: "hello" } })).toSatisfy(isSaved);
  const [me, friend] = [ada.hello!.player, (await bo.status()).peer];
  const friends = async () => (await ada.peek(null)).friends.map(({ name }) => name);

  // His page answers her card with his own.
  await ada.post(friend, { letter: { name: "Ada", letter: { sent: 1, text: "", home: null, festival: null } } });
  await expect.poll(friends).toHaveLength(1);
  await expect.poll(async () => (await bo.peek(null)).friends[0]?.sent).toHaveLength(1);
  await ada.post(me, { forget: { friend } });
  await expect.poll(friends).toEqual([]);
  await expect.poll(() => bo.act({ rename: { name: "Robin" } })).toSatisfy(isSaved);
  await expect.poll(friends).toEqual(["Robin"]);
});

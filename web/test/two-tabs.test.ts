/** Two tabs of one real peer. */

import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { button, launch, newPage } from "./browser";
import { World } from "./world";

test("a letter whose tab was closed is delivered while another tab is open", async () => {
  const [world, browser, faults] = [await World.start(3), await launch(), []];
  const [writer, friend] = [inFolder(world.folder(0)), inFolder(world.folder(1))];
  onTestFinished(async () => {
    world.signal([1, 2], "SIGCONT");
    writer.close();
    friend.close();
    await browser.close();
    await world.stop();
  });
  await expect.poll(async () => (await friend.mailbox()).voters).toHaveLength(3);
  await writer.until();
  const letter = { sent: 1, text: "", home: null, festival: null };
  const card = { keep_copy: { friend: friend.hello!.player, name: "Bo", letter } };
  expect(await writer.post(writer.hello!.player, card)).toBe("posted");
  const [other, tab] = [await newPage(browser, faults), await newPage(browser, faults)];
  for (const page of [other, tab]) {
    await page.goto(world.visit);
    await button(page, "Friends").click();
  }
  for (const page of [other, tab]) await page.getByLabel("Your letter").waitFor();
  world.signal([1, 2], "SIGSTOP");
  await tab.getByLabel("Your letter").fill("Hello");
  await button(tab, "Send").click();
  const waiting = { hasText: /Hello.*Not delivered yet/ };
  await tab.locator(".paper li", waiting).waitFor();
  await tab.context().close();
  // The peer gives the closed tab's last post up after twelve seconds.
  await other.waitForTimeout(14_000);
  expect.soft(await other.locator(".paper li", waiting).count()).toBe(1);

  world.signal([1, 2], "SIGCONT");
  const received = async () => (await friend.mailbox()).friends[0]?.received.map(({ text }) => text);
  await expect.poll(received).toContain("Hello");
  expect(faults).toEqual([]);
});

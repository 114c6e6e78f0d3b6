/** A tab that has stopped, is cut off, is left or can store nothing loses no words, and says only what is so. */

import { API_VERSION } from "@driftmoor/client";
import { expect, test } from "vitest";
import { blockStorage } from "./browser";
import { ME } from "./puppet";
import { BO, click, outcome, page, peer, picture, playWithPuppet, reopen } from "./scripted";

playWithPuppet();

const field = () => page.getByLabel("Your letter");

/** No mailbox answers. */
async function openLetters(): Promise<void> {
  const card = { sent: 1, text: "", home: null, festival: null };
  peer.afar.set(null, { friends: [{ player: BO, name: "Bo", sent: [card], received: [card] }] });
  await reopen();
  await click("Friends");
}

async function stop(): Promise<void> {
  const world = { id: "0".repeat(64), seed: 7, width: 5, cells: 23, sandbox: true };
  peer.say({ type: "hello", api: API_VERSION + 1, player: ME, world });
  await page.locator(".banner", { hasText: "Stopped" }).waitFor();
}

async function say(text: string): Promise<void> {
  await page.getByLabel("Say something").fill(text);
  await page.keyboard.press("Enter");
}

test("a letter that is sent in a stopped tab comes back, and is not queued too", async () => {
  await openLetters();
  await stop();
  await field().fill("Hello");
  await click("Send");
  await expect.poll(() => field().inputValue()).toBe("Hello");
  expect(await page.locator(".paper li").count()).toBe(0);
  await outcome("undone", "Not sent, since this tab has stopped").waitFor();
  await expect.poll(() => [peer.kept("post").length, peer.kept("refused").length]).toEqual([0, 1]);
});

test("a letter that is under way when its tab stops stays queued, and does not come back too", async () => {
  await openLetters();
  await field().fill("Hello");
  await click("Send");
  await page.getByText("Not delivered yet").waitFor();
  await stop();
  await outcome("unknown", "Send a letter").waitFor();
  expect([await field().inputValue(), peer.kept("post").length]).toEqual(["", 1]);
  await page.locator(".paper li", { hasText: "goes on when you reload" }).waitFor();
  await picture("stopped-letter");
});

test("a line that a stopped tab never sent is not said to be perhaps saved", async () => {
  await stop();
  await say("anybody?");
  expect(await page.locator(".outcomes li:not(.pending)").innerText()).toContain(
    "Not sent, since this tab has stopped",
  );
  await expect.poll(() => page.getByLabel("Say something").inputValue()).toBe("anybody?");
});

test("nor is an action that waited in vain for a connection", async () => {
  await page.clock.install();
  await reopen();
  await page.route("**/healthz", (route) => route.abort());
  peer.hangUp();
  await page.getByText("Your own peer is not answering").waitFor();
  await page.keyboard.press("d");
  await outcome("pending").first().waitFor();
  await page.clock.fastForward("03:00");
  const ended = page.locator(".outcomes li:not(.pending)").first();
  expect(await ended.innerText()).toContain("Not sent, since this tab had no connection");
  expect(peer.actions).toEqual([]);
});

test("the browser asks before a reload loses a line that is typed or on its way, and not otherwise", async () => {
  const asked: string[] = [];
  page.on("dialog", (dialog) => (asked.push(dialog.type()), dialog.accept()));
  await page.getByLabel("Say something").fill("half a thought");
  await reopen();
  expect(asked.splice(0)).toEqual(["beforeunload"]);
  await say("unanswered");
  await outcome("pending").waitFor();
  await reopen();
  expect(asked.splice(0)).toEqual(["beforeunload"]);
  await click("Craft");
  await reopen();
  expect(asked).toEqual([]);
});

test("with its storage blocked the page plays, also after a reload, and leads to the atlas", async () => {
  await blockStorage(page);
  await page.goto("about:blank");
  await page.goto(peer.page);
  await page.locator(".tag.mine").waitFor({ state: "attached" });
  await reopen();
  expect(await page.getByRole("link", { name: "Atlas" }).getAttribute("href")).toBe("/atlas#token=any");
});

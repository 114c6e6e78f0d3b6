/** Founding a successor and following one, in the launcher and the game. */

import { cpSync, existsSync, rmSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { button } from "./browser";
import { Machine, twoFriends } from "./machine";

async function closeReport(machine: Machine, words: string) {
  await machine.page.getByRole("dialog", { name: "You are in the successor" }).getByText(words).waitFor();
  await machine.screenshot("successor-report");
  await button(machine.page, "Close").click();
}

test("a moved folder goes on after a warning, and a friend is told in the game and follows with one click", async () => {
  const [ada, bo] = await twoFriends();
  const players = [(await ada.say("mine")).player, (await bo.say("ours")).player];
  await bo.post("worlds/1/leave", null);
  await ada.post("worlds/1/leave", null);
  cpSync(ada.folder(), ada.folder("-7"), { recursive: true });
  rmSync(ada.folder(), { recursive: true });
  await ada.page.reload();
  await ada.play("Skyhaven", []);
  await ada.card("Skyhaven").getByText("has been moved, copied or restored").waitFor();
  await ada.screenshot("successor-offer");
  await ada.press("Skyhaven", "Found a successor");
  await ada.page.getByRole("dialog").getByText("separate worlds").waitFor();
  await button(ada.page, "Found it").click();
  await closeReport(ada, "nothing that the copies show");
  await ada.play("Skyhaven", ["Ada"]);

  const [game] = await Promise.all([bo.page.waitForEvent("popup"), bo.press("Ada's", "Play")]);
  await game.getByText(/Ada \(\w+\) has made a new world.*Your avatar is there\./).waitFor();
  if (process.env.SCREENS) await game.screenshot({ path: join(process.env.SCREENS, "successor-notice.png") });
  await game.close();
  await bo.card("Ada's").getByText("It lacks no event that your copies have").waitFor();
  await bo.screenshot("successor-news");
  await bo.press("Ada's", "Follow");
  await closeReport(bo, "Nothing of it was erased");
  expect(await button(bo.page, "Remove").count()).toBe(0);
  await bo.play("Ada's", ["Ada", "--Bo"]);
  expect(await bo.say("again")).toEqual({ player: players[1], chat: ["mine", "ours", "again"] });
  expect((await ada.say("welcome", "-7")).player).toBe(players[0]);
});

test("a backup on a fresh machine asks for the key, and a friend's invite to it leads to their own avatar", async () => {
  const [[ada, bo], laptop] = [await twoFriends(), await new Machine(3).start()];
  const players = [(await ada.say("mine")).player, (await bo.say("ours")).player];
  const [download] = await Promise.all([ada.page.waitForEvent("download"), ada.press("Skyhaven", "Back up")]);
  await button(ada.page, "Show my secret key").click();
  const key = await ada.page.getByRole("textbox", { name: "Secret key" }).inputValue();
  await bo.post("worlds/1/leave", null);
  await ada.post("worlds/1/leave", null);

  await laptop.fill("Found a world from a backup", { "Your name": "Ada", "World's title": "Again" });
  await laptop.page.locator("input[type=file]").setInputFiles(await download.path());
  await button(laptop.page, "Found it").click();
  await laptop.page.getByRole("alert").getByText("no key for that world").waitFor();
  expect(existsSync(laptop.folder())).toBe(false);
  await laptop.page.getByLabel("Avatar").selectOption("One from another machine");
  await laptop.page.getByLabel("Secret key").fill(key);
  await laptop.submit();
  expect((await laptop.say("back")).player).toBe(players[0]);

  await bo.fill("Join a world", { Invite: await laptop.invite("Again") });
  await bo.page.locator("dialog form .primary").click();
  await bo.page.getByRole("dialog", { name: "Follow to the successor?" }).waitFor();
  await bo.submit();
  expect(await bo.say("me too")).toEqual({ player: players[1], chat: ["mine", "ours", "back", "me too"] });
});

test("an invite to a successor says what following would leave behind, and the player may stay", async () => {
  const [ada, bo] = await twoFriends();
  await bo.say("ours");
  await ada.post("worlds/1/leave", null);
  await bo.say("played on");
  await bo.post("worlds/1/leave", null);
  expect((await ada.post("worlds/1/succeed", "refound")).succeeded).toBe(true);

  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven") });
  await bo.page.locator("dialog form .primary").click();
  const choice = bo.page.getByRole("dialog", { name: "Follow to the successor?" });
  await choice.getByText(/It lacks the last .*that you have/).waitFor();
  await bo.screenshot("successor-choice");
  await bo.page.keyboard.press("Enter");
  await bo.page.waitForTimeout(300);
  expect(await choice.locator("form .primary").allInnerTexts()).toEqual(["Follow"]);
  await button(bo.page, "Close").click();
  await bo.post("worlds/1/play", null);
  expect((await bo.say("still here")).chat).toEqual(["ours", "played on", "still here"]);
});

test("a backup is tried out beside its running world, and founds a successor of that only after a warning", async () => {
  const [ada, bo] = await twoFriends();
  const { player } = await ada.say("before");
  const [download] = await Promise.all([ada.page.waitForEvent("download"), ada.press("Skyhaven", "Back up")]);
  await button(ada.page, "Close").click();
  const choose = async (way: string) => {
    await ada.fill(way, {});
    await ada.page.locator("input[type=file]").setInputFiles(await download.path());
  };
  await ada.page.setViewportSize({ width: 390, height: 780 });
  await choose("Try a backup out");
  await ada.screenshot("rehearsal-form");
  await ada.submit();
  expect(await ada.say("only a test", "-2")).toEqual({ player, chat: ["before", "only a test"] });
  await ada.card("Rehearsal").getByText("for you alone").waitFor();
  await ada.screenshot("rehearsal-card");
  await ada.press("Rehearsal", "Remove");
  await ada.card("Rehearsal").waitFor({ state: "detached" });
  expect(existsSync(ada.folder("-2"))).toBe(false);

  await choose("Found a world from a backup");
  await button(ada.page, "Found it").click();
  await ada.page.getByRole("dialog", { name: "Give that world up?" }).getByText("still running").waitFor();
  await ada.screenshot("successor-warning");
  await ada.page.keyboard.press("Enter");
  await button(ada.page, "Close").click();
  expect((await bo.say("undisturbed")).chat).toEqual(["before", "undisturbed"]);
  expect(existsSync(ada.folder("-2"))).toBe(false);
  expect(await button(bo.page, "Follow").count()).toBe(0);
});

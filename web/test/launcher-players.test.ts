/** The launcher loses no player's words, and takes no player or copy for another. */

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { blockStorage, button, newPage } from "./browser";
import { browser, faults, Machine, twoFriends } from "./machine";

const founder = async () => (await new Machine(1).start()).found("Skyhaven");

async function openGame(machine: Machine, title: string) {
  const [game] = await Promise.all([machine.page.waitForEvent("popup"), machine.press(title, "Play")]);
  await game.locator(".tag.mine").waitFor({ state: "attached" });
  return game;
}

async function backUp(machine: Machine): Promise<string> {
  const [download] = await Promise.all([machine.page.waitForEvent("download"), machine.press("Skyhaven", "Back up")]);
  await button(machine.page, "Close").click();
  return download.path();
}

test("a line and a letter that are sent after Leave arrive after Play", async () => {
  const ada = await founder();
  const game = await openGame(ada, "Skyhaven");
  await ada.befriend("ab".repeat(32), "Bo");
  await button(game, "Friends").click();
  await game.getByLabel("Your letter").fill("Dear Bo");
  await ada.press("Skyhaven", "Leave");
  await ada.card("Skyhaven").getByText("Not hosting").waitFor();
  await game.getByText("carries on by itself").waitFor();
  await button(game, "Send").click();
  await game.keyboard.press("Escape");
  await game.getByLabel("Say something").fill("back soon");
  await game.keyboard.press("Enter");

  const next = await openGame(ada, "Skyhaven");
  await next.locator(".chat li", { hasText: "back soon" }).waitFor();
  await button(next, "Friends").click();
  await next.locator(".paper li", { hasText: "Dear Bo" }).waitFor();
});

test("two players on one machine have cards of their own, which the other's title and move leave alone", async () => {
  const [ada, pc] = await twoFriends();
  const Invite = await ada.invite("Skyhaven");
  const cards = () => pc.page.locator(".card h2").allInnerTexts();
  const joinAgain = async (fields: Record<string, string>) => {
    await pc.fill("Join a world", { Invite, ...fields });
    await button(pc.page, "Join").click();
    await pc.page.getByRole("dialog", { name: "You are in this world already" }).waitFor();
    await button(pc.page, "Close").click();
  };
  await joinAgain({ "Your name": "Cy", "World's title": "Cy's" });
  expect(readFileSync(join(pc.folder(), "title"), "utf8")).toBe("Ada's");

  await pc.fill("Join a world", { Invite, "Your name": "Cy" });
  await pc.page.getByLabel("Avatar").selectOption("A new one, for another player on this machine");
  await pc.submit();
  const [bo, cy] = [(await pc.say("Bo")).player!.slice(0, 8), (await pc.say("Cy", "-2")).player!.slice(0, 8)];
  await expect.poll(cards).toEqual([`Ada's, as --Bo (${bo})`, expect.stringContaining(`, as Cy (${cy})`)]);

  expect(await pc.post("worlds/1/move", null)).not.toBe(null);
  await joinAgain({ "Your name": "Cy", "World's title": "Cy's" });
  await expect.poll(cards).toEqual([`Ada's, as --Bo (${bo})`, `Cy's, as Cy (${cy})`]);
  await pc.screenshot("two-players");
  await pc.fill("Join a world", { Invite, "Your name": "Di" });
  await button(pc.page, "Join").click();
  await pc.page.getByRole("alert").getByText("Choose yours under “Avatar”").waitFor();
});

test("a rehearsal asks for the key that it lacks, and its page says that nothing in it is real", async () => {
  const [ada, laptop] = [await founder(), await new Machine(2).start()];
  await ada.say("before");
  await laptop.fill("Try a backup out", { "Your name": "Ada" });
  await laptop.page.locator("input[type=file]").setInputFiles(await backUp(ada));
  await button(laptop.page, "Try it out").click();
  await laptop.page.getByRole("alert").getByText("no key for that world").waitFor();
  await laptop.page.getByLabel("Avatar").selectOption("A new one");
  await laptop.submit();

  const game = await openGame(laptop, "Rehearsal");
  await game.locator(".place", { hasText: "Nothing here reaches the real world" }).waitFor();
  await button(game, "Friends").click();
  await game.getByText("no letter reaches anybody").waitFor();
  await game.keyboard.press("Escape");
  await game.getByLabel("Say something").fill("only a test");
  await game.keyboard.press("Enter");
  expect(await game.locator(".outcomes .saved b").first().innerText()).toBe("only in this copy");
  if (process.env.SCREENS) await game.screenshot({ path: `${process.env.SCREENS}/rehearsal.png` });
});

test("a founder is not offered to follow her own successor from another folder", async () => {
  const [ada, bo] = await twoFriends();
  await ada.say("before");
  const backup = await backUp(ada);
  await ada.post("worlds/1/leave", null);
  await ada.fill("Found a world from a backup", { "World's title": "Again" });
  await ada.page.locator("input[type=file]").setInputFiles(backup);
  await button(ada.page, "Found it").click();
  await ada.page.getByRole("dialog", { name: "Give that world up?" }).waitFor();
  await ada.submit();
  await button(bo.page, "Follow").waitFor();
  await ada.post("worlds/1/play", null);
  const news = ada.card("Skyhaven").locator(".successor", { hasText: "founded" });
  expect(await news.innerText()).toContain("You founded it yourself");
  expect(await button(ada.page, "Follow").count()).toBe(0);
});

test("the focus comes back to the button that opened a dialog", async () => {
  const ada = await founder();
  await ada.say("ready");
  for (const name of ["Invite", "Back up", "Check-up"]) {
    await button(ada.page, name).press("Enter");
    await ada.page.locator("dialog[open]").waitFor();
    await ada.page.keyboard.press("Escape");
    await expect.poll(() => ada.page.evaluate(() => document.activeElement?.textContent)).toBe(name);
  }
});

test("with its storage blocked the launcher founds a world", async () => {
  const ada = new Machine(1);
  const [, address] = await ada.doubleClick();
  ada.page = await newPage(browser, faults);
  await blockStorage(ada.page);
  await ada.page.goto(address);
  await ada.found("Skyhaven");
  expect(await ada.page.locator(".card h2").allInnerTexts()).toEqual(["Skyhaven"]);
});

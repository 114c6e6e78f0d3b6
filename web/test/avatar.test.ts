/** Keeping one's avatar, by doing just what the launcher says. */

import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { inFolder } from "@driftmoor/client/node";
import { expect, onTestFinished, test, vi } from "vitest";
import { button } from "./browser";
import { knownIssue } from "./known";
import { Machine, twoFriends } from "./machine";

async function more(machine: Machine, title: string, name: string): Promise<void> {
  await machine.press(title, "Settings");
  await machine.page.getByText("More", { exact: true }).click();
  await button(machine.page, name).click();
}

async function move(machine: Machine, title: string): Promise<void> {
  await more(machine, title, "Move my avatar to another machine");
  await button(machine.page, "Leave, and show my key").click();
}

async function carryKey(from: Machine, to: Machine): Promise<void> {
  await to.page.getByLabel("Avatar").selectOption("One from another machine");
  await to.page.getByLabel("Secret key").fill(await from.page.getByLabel("Secret key").inputValue());
  await to.submit();
}

async function moveByBackup(ada: Machine, laptop: Machine): Promise<void> {
  await move(ada, "Skyhaven");
  await ada.page.getByRole("dialog").getByText("no friend is here").waitFor();
  await ada.screenshot("move-alone");
  const [backup] = await Promise.all([
    ada.page.waitForEvent("download"),
    button(ada.page, "Leave, and back it up").click(),
  ]);
  await laptop.fill("Found a world from a backup", { "Your name": "Ada" });
  await laptop.page.locator("input[type=file]").setInputFiles(await backup.path());
  await carryKey(ada, laptop);
}

test("a lone founder moves, and takes her world along", async () => {
  const [ada, laptop] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  const { player } = await ada.say("before");
  await moveByBackup(ada, laptop);
  expect(await laptop.say("after")).toEqual({ player, chat: ["before", "after"] });
});

test("beside a friend, the old machine leaves by itself, and the new one plays at once", async () => {
  const [[ada, bo], laptop] = [await twoFriends(), await new Machine(3).start()];
  const { player } = await ada.say("before");
  await move(ada, "Skyhaven");
  const invite = await ada.page.getByRole("textbox", { name: "Invite" }).inputValue();
  await ada.card("Skyhaven").getByText("Moved to another machine").waitFor();
  const listed = await (await ada.page.waitForResponse("**/api/worlds")).json();
  expect(listed).toMatchObject([{ life: "stopped", hosting: null, about: { is_founder: true } }]);
  await ada.screenshot("move");
  await laptop.fill("Join a world", { "Your name": "Ada" });
  await laptop.page.getByLabel("Invite").focus();
  await laptop.page.keyboard.insertText(`${invite.replace(/.{1,60}/g, "> $&\n")}see you`);
  await carryKey(ada, laptop);
  expect(await laptop.say("after")).toEqual({ player, chat: ["before", "after"] });
  await bo.say("welcome back");
});

test("whoever left last is told in the dialog that the world needs this machine, and is shown no key", async () => {
  const [ada, bo] = await twoFriends();
  await bo.post("worlds/1/leave", null);
  await ada.post("worlds/1/leave", null);
  await move(ada, "Skyhaven");
  await ada.page.getByRole("dialog").getByText("cannot go on without this machine").waitFor();
  expect(await ada.page.getByLabel("Secret key").count()).toBe(0);
});

test("joining a world that one has already says so, and saves the settings that were chosen beside the others", async () => {
  const [ada, bo] = await twoFriends();
  await ada.fill("Join a world", { Invite: await bo.invite("Ada's"), "World's title": "Ours" });
  await ada.page.getByLabel("Disk at most").selectOption("2 GB");
  await button(ada.page, "Join").click();
  await ada.page.getByRole("dialog", { name: "You are in this world already" }).waitFor();
  await ada.card("Ours").waitFor();
  const config = readFileSync(join(ada.folder(), "config.toml"), "utf8").trim().split("\n");
  expect(config.sort()).toEqual(["always-on = true", 'max-disk = "2GB"', 'max-upload = "2mbit"']);
});

test("a machine that is said to hold another history joins afresh, with its avatar, and keeps the old folder", async () => {
  const [ada, bo] = await twoFriends();
  const { player } = await bo.say("before");
  // A real fork takes a whole disk that is rolled back, so the page is only told of one.
  await bo.page.route("**/api/worlds", async (route) => {
    if (route.request().method() !== "GET") return route.continue();
    const response = await route.fetch({
      url: route
        .request()
        .url()
        .replace(/\w+\.localhost/, "127.0.0.1"),
    });
    await route.fulfill({ body: (await response.text()).replace('"has_forked":false', '"has_forked":true') });
  });
  const invite = await ada.invite("Skyhaven");
  await more(bo, "Ada's", "Join afresh");
  await bo.page.getByRole("textbox", { name: "Invite" }).fill(invite);
  await bo.page.unrouteAll({ behavior: "wait" });
  await bo.submit();
  expect(await bo.say("after")).toEqual({ player, chat: ["before", "after"] });
  const [kept] = readdirSync(bo.folder("-launcher")).filter((name) => name.startsWith("removed-"));
  expect(existsSync(join(bo.folder("-launcher"), kept!, "log"))).toBe(true);
});

const letter = { sent: 1, text: "meet at noon", home: null, festival: null };

/** Stops the peer, and leaves the copy of that letter in its outbox. */
async function leaveWithALetter(machine: Machine): Promise<void> {
  const { player } = await machine.say("before");
  await machine.post("worlds/1/leave", null);
  const posts = [{ to: player, action: { keep_copy: { friend: "2".repeat(64), name: "Bo", letter } } }];
  writeFileSync(join(machine.folder(), "preferences.json"), JSON.stringify({ "post 1": JSON.stringify({ posts }) }));
}

async function expectTheLetter(machine: Machine, folder = ""): Promise<void> {
  await machine.say("after", folder);
  const client = inFolder(machine.folder(folder));
  onTestFinished(() => client.close());
  await expect.poll(async () => (await client.mailbox()).friends[0]?.sent).toEqual([letter]);
}

test("a letter that still waits moves too, when the world goes along in a backup", async () => {
  const [ada, laptop] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  await leaveWithALetter(ada);
  await moveByBackup(ada, laptop);
  await expectTheLetter(laptop);
});

test("so it does into a successor on the same machine, with the avatar that is offered first", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.say("hello");
  const [backup] = await Promise.all([ada.page.waitForEvent("download"), ada.press("Skyhaven", "Back up")]);
  await button(ada.page, "Close").click();
  await leaveWithALetter(ada);
  await ada.fill("Found a world from a backup", {});
  await ada.page.locator("input[type=file]").setInputFiles(await backup.path());
  await button(ada.page, "Found it").click();
  await ada.page.getByRole("dialog", { name: "Give that world up?" }).waitFor();
  await ada.submit();
  await expectTheLetter(ada, "-2");
});

test("so it does to a machine that has the world already", async () => {
  const [ada, bo] = await twoFriends();
  await leaveWithALetter(bo);
  const key = (await bo.post("worlds/1/ask", "key-for-successor")).out;
  // From here on only the key has it.
  writeFileSync(join(bo.folder(), "preferences.json"), "{}");
  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven") });
  await bo.page.getByLabel("Avatar").selectOption("One from another machine");
  await bo.page.getByLabel("Secret key").fill(key);
  await button(bo.page, "Join").click();
  await bo.page.getByRole("dialog", { name: "You are in this world already" }).waitFor();
  await expectTheLetter(bo);
});

knownIssue("a letter that has been read is unread once the key has moved", async () => {
  const [ada, laptop] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  const { player } = await ada.say("before");
  const bo = await new Machine(3).start();
  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven"), "Your name": "Bo" });
  await bo.submit();
  await bo.say("here");
  const client = inFolder(bo.folder());
  onTestFinished(() => client.close());
  await expect.poll(() => client.post(player!, { letter: { name: "Bo", letter } })).toBe("posted");
  const [game] = await Promise.all([ada.page.waitForEvent("popup"), ada.press("Skyhaven", "Play")]);
  await button(game, "Friends").click();
  await game.getByText(letter.text).waitFor();
  await expect.poll(() => readFileSync(join(ada.folder(), "preferences.json"), "utf8")).toMatch(/"read [^"]*":"1"/);
  await game.close();

  const { key, invite } = await vi.waitUntil(() => ada.post("worlds/1/move", null), { timeout: 90_000, interval: 500 });
  await laptop.post("worlds", {
    origin: { invite },
    name: "Ada",
    key,
    settings: { title: "Moved", "always-on": false },
  });
  const [next] = await Promise.all([laptop.page.waitForEvent("popup"), laptop.press("Moved", "Play")]);
  expect(await next.getByTitle("Unread letters").innerText()).toBe("1");
});

/** What the launcher says of a world in trouble is true, and can be followed on its page. */

import { once } from "node:events";
import { appendFileSync, readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { inFolder } from "@driftmoor/client/node";
import { button } from "./browser";
import { Machine, twoFriends } from "./machine";

/** Neither the card nor the check-up is green, asks for a report, says that others answer, or names a command or a flag. */
async function expectTrouble(machine: Machine, title: string, words: string): Promise<void> {
  await machine.card(title).getByText(words).first().waitFor();
  expect(await machine.card(title).locator(".state").getAttribute("class")).toBe("state waiting");
  await machine.screenshot(`waiting-${words.length}`);
  await machine.press(title, "Check-up");
  await machine.page.getByRole("dialog", { name: "Something needs mending" }).waitFor();
  await machine.screenshot(`check-up-${words.length}`);
  expect(await machine.card(title).textContent()).not.toMatch(/`| --[a-z]|a\s+bug|others answer/);
  await button(machine.page, "Close").click();
}

test("a newcomer whose inviter is offline is told so, on the card and in the game, and can remove the card", async () => {
  const [ada, bo] = [await (await new Machine(1).start()).found("Skyhaven"), await new Machine(2).start()];
  await bo.fill("Join a world", { Invite: await ada.invite("Skyhaven"), "Your name": "Bo", "World's title": "Ada's" });
  await ada.post("worlds/1/leave", null);
  await bo.submit();
  await expectTrouble(bo, "Ada's", "your friends are offline");
  const [game] = await Promise.all([bo.page.waitForEvent("popup"), bo.press("Ada's", "Play")]);
  await game.getByText("Your friends may be offline").waitFor();
  await game.close();

  await bo.press("Ada's", "Remove");
  await bo.card("Ada's").waitFor({ state: "detached" });
  expect(await button(ada.page, "Remove").count()).toBe(0);
  await expect(ada.post("worlds/1/remove", null)).rejects.toThrow();
  await ada.play("Skyhaven", ["Ada"]);
});

test("a frozen world is not green until it can be played in again", async () => {
  const [ada, bo] = await twoFriends();
  await bo.post("worlds/1/leave", null);
  await ada.post("worlds/1/leave", null);
  await bo.post("worlds/1/play", null);
  await expectTrouble(bo, "Ada's", "comes online");
  await ada.post("worlds/1/play", null);
  await bo.card("Ada's").locator(".state.hosting").waitFor();
});

test("so it is after a friend's crash, and an invite that is made meanwhile names no command", async () => {
  const [ada, bo] = await twoFriends();
  const client = inFolder(bo.folder());
  await expect.poll(() => client.status()).toMatchObject({ uplink: { kbit: expect.any(Number) } });
  client.close();
  ada.crashPeer();
  await expectTrouble(bo, "Ada's", "comes online");
  await bo.press("Ada's", "Invite");
  expect(await bo.page.locator("dialog", { hasText: "did not answer" }).textContent()).not.toContain("`");
});

test("a port that another program has taken is changed where the error says", async () => {
  const ada = await (await new Machine(1).start()).found("Skyhaven");
  await ada.card("Skyhaven").getByText("set “Listen for peers at” to").waitFor();
  await ada.post("worlds/1/leave", null);
  const { port } = new URL(readFileSync(join(ada.folder(), "api.url"), "utf8"));
  // One that the player has not chosen would give way by itself.
  appendFileSync(join(ada.folder(), "config.toml"), `\nhttp = "127.0.0.1:${port}"\n`);
  const other = createServer((socket) => socket.destroy()).listen(Number(port), "127.0.0.1");
  onTestFinished(() => void other.close());
  await once(other, "listening");
  await ada.press("Skyhaven", "Play");
  await ada.page.getByText("another port with “Serve the game at” in Settings").waitFor();
  await ada.press("Skyhaven", "Settings");
  await ada.page.getByText("More", { exact: true }).click();
  await ada.page.getByLabel("Serve the game at").fill("127.0.0.1:0");
  await ada.screenshot("more");
  await ada.submit();
  await ada.play("Skyhaven", ["Ada"]);
});

/** Choosing among many players, and among players of one name. */

import { expect, test } from "vitest";
import { actionsSoFar, BO, click, page, peer, picture, playWithPuppet, settle } from "./scripted";

playWithPuppet();

const texts = (where: string) => expect.poll(async () => (await page.locator(where).allTextContents()).sort());

test("the last of a crowd can be befriended, shared with and traded with", async () => {
  settle("cairn");
  const key = (number: number) => `${number}`.padEnd(64, "a");
  for (let number = 100; number <= 160; number++) peer.arrive(key(number), `Guest ${number}`);
  const last = key(160);
  await click("Friends");
  await page.getByText("The first 50 of 61").waitFor();
  await picture("crowd");
  await page.getByLabel("Find somebody").fill("guest 160");
  await click("Befriend Guest 160", "Home");
  await page.locator(".home").getByLabel("Find somebody").fill("160aa");
  await picture("keepers");
  await click("Share", "Trade");
  await page.locator(".proposal select").selectOption(last);
  await click("Ask for Plank", "Make the offer");
  expect(await actionsSoFar()).toMatchObject([{ share: { player: last } }, { offer: { to: last } }]);
  expect(peer.posts[0]!.to).toBe(last);
});

test("a homestead goes by its owner's present name", async () => {
  settle("cairn");
  peer.commit([{ renamed: { who: 0, name: "Wren" } }]);
  await page.locator(".place", { hasText: "Wren's" }).waitFor();
  await click("Home");
  await page.getByText("Wren's homestead").waitFor();
  await texts(".keepers bdi").toEqual(["Wren"]);
});

test("namesakes are shown with as much of their keys as tells them apart", async () => {
  settle("cairn");
  peer.arrive(BO, "Bo");
  await texts(".tag bdi").toEqual(["Ada", "Bo"]);
  peer.arrive("222222222".padEnd(64, "f"), "bo.");
  peer.commit([1, 2].map((who) => ({ offered: { who, offer: who, to: null, give: [], want: ["amber"] } })));
  const [plain, marked] = [
    ["Bo (2222222222)", "bo. (222222222f)"],
    ["Bo 2222222222", "bo. 222222222f"],
  ];
  await texts(".tag:not(.mine) bdi").toEqual(plain);
  await picture("tags");
  await click("Friends");
  await texts(".people .who").toEqual(marked);
  await click("Home");
  await texts(".keepers .guest .who").toEqual(marked);
  await click("Trade");
  await texts(".offers .who").toEqual(marked);
  await texts(".proposal option:not([value=''])").toEqual(plain);
  await picture("trade");
});

test("what is said under a borrowed name keeps its speaker's key", async () => {
  settle("cairn");
  peer.arrive(BO, "Bo");
  peer.commit([{ said: { who: 0, text: "good evening" } }, { renamed: { who: 1, name: "Ada" } }]);
  peer.commit([{ said: { who: 1, text: "an insult" } }, { renamed: { who: 1, name: "Bo" } }]);
  await texts(".chat li").toEqual(["Ada 11111111 good evening", "Ada 22222222 an insult"]);
  await picture("borrowed-name");
});

test("a homestead keeps its owner's new name after he has left", async () => {
  peer.arrive(BO, "Bo");
  peer.commit([
    { claimed: { who: 1, cell: peer.scene.cell, title: "Haven" } },
    { renamed: { who: 1, name: "Robin" } },
    { left: { slot: 1, player: BO } },
  ]);
  await page.locator(".place", { hasText: "Robin's" }).waitFor();
});

/** The known issues of the game's page. */

import { builtInCatalog, designInfo } from "@driftmoor/client";
import { expect } from "vitest";
import { button } from "./browser";
import { knownIssue } from "./known";
import { actionsSoFar, BO, carry, click, outcome, page, peer, playWithPuppet, settle } from "./scripted";

playWithPuppet();

const price = (price: string | null) => ({ priced: { who: 0, stall: 1, price } });
const UNCHANGED = { kinds: [], recipes: [], designs: [], biomes: [], surfaces: [] };

/** The page asks its peer for everything anew. */
async function reopen(): Promise<void> {
  await page.reload();
  await page.locator(".tag.mine").waitFor({ state: "attached" });
}

function befriend(...players: string[]): void {
  const card = { sent: 1, text: "", home: null, festival: null };
  const received = [{ ...card, home: peer.scene.cell + 1 }];
  peer.afar.set(null, { friends: players.map((player) => ({ player, name: "Bo", sent: [card], received })) });
}

knownIssue("reopening a stall sells its takings", async () => {
  peer.scene.view.rules = 18;
  settle("stall", ["plank"]);
  peer.arrive(BO, "Bo");
  const bought = { who: 1, stall: 1, got: { id: "1.0", kind: "plank" }, gave: { id: "3.0", kind: "amber" } };
  peer.commit([price("amber"), { bought }, price(null)]);
  await click("Open Market Stall");
  await outcome("news", "Bo bought Plank").waitFor();
  await page.getByLabel("Price").selectOption("rope");
  await expect.poll(() => peer.actions[0]?.action).toEqual({ price: { stall: 1, price: "rope" } });
});

knownIssue("stock passes for takings", async () => {
  peer.scene.view.rules = 18;
  settle("stall", ["amber"]);
  peer.commit([price("amber")]);
  await reopen();
  await button(page, "Open Market Stall").press("Enter");
  await page.getByText("Takings: 1").waitFor();
});

knownIssue("a site is built at a cost that was never shown", async () => {
  settle("cairn");
  const chest = designInfo("chest");
  carry(...chest.cost.kinds, ...Array(chest.cost.any).fill("plank"), "amber");
  await click("Build", `Build ${chest.name}`);
  await button(page, "Cancel").waitFor();
  const designs = [{ ...chest, cost: { kinds: ["amber"], any: 0 } }];
  peer.commit([{ patched: { catalog: { ...UNCHANGED, designs } } }, { said: { who: 0, text: "patched" } }]);
  await page.locator(".chat li", { hasText: "patched" }).waitFor();
  await page.keyboard.press("Enter");
  expect(await actionsSoFar()).toMatchObject([{ build: { design: "chest" } }]);
});

knownIssue("a line is both saved and given back", async () => {
  await page.clock.install();
  await reopen();
  await page.getByLabel("Say something").fill("Anybody there?");
  await page.keyboard.press("Enter");
  await expect.poll(() => peer.actions).not.toEqual([]);
  const { id } = peer.actions[0]!;
  peer.onRequest = ({ type }) => type === "act" && peer.say({ type: "outcome", id, outcome: "unknown" });
  await page.clock.fastForward("03:00");
  await expect.poll(() => page.getByLabel("Say something").inputValue()).toBe("Anybody there?");
  peer.save(id, { said: { who: 0, text: "Anybody there?" } });
  await page.locator(".chat li:not(.pending)", { hasText: "Anybody there?" }).waitFor();
  expect(await page.getByLabel("Say something").inputValue()).toBe("Anybody there?");
});

knownIssue("a muted friend is listed as a stranger", async () => {
  peer.arrive(BO, "Bo");
  befriend(BO, "3".repeat(64));
  peer.bans.muted = [BO];
  await reopen();
  await click("Friends");
  await page.getByLabel("Your letter").waitFor();
  await button(page, "Befriend Bo (22222222)").waitFor();
});

knownIssue("keys are dead once an open stall is removed", async () => {
  settle("stall", [], { player: BO, name: "Bo" });
  await click("Open Market Stall");
  await page.getByText("It is closed.").waitFor();
  peer.scene.view.buildings = [];
  peer.show(peer.scene);
  await page.getByText("It is closed.").waitFor({ state: "detached" });
  const before = await actionsSoFar();
  await page.keyboard.press("ArrowLeft");
  expect(await actionsSoFar()).toEqual(before);
  for (const key of ["Escape", "ArrowLeft"]) await page.keyboard.press(key);
  await expect.poll(actionsSoFar).not.toEqual(before);
});

knownIssue("a double click on Visit sails twice", async () => {
  befriend(BO);
  await reopen();
  await click("Friends");
  await button(page, "Visit").dblclick();
  expect(await actionsSoFar()).toMatchObject([{ sail: {} }, { sail: {} }]);
});

knownIssue("an item without a source has empty brackets", async () => {
  const rope = builtInCatalog.recipes.find(({ makes }) => makes === "rope")!;
  const kinds = [{ ...builtInCatalog.kinds.find(({ id }) => id === "rope")!, id: "twine", name: "Twine" }];
  const recipes = [{ ...rope, cost: { kinds: ["twine"], any: 0 } }];
  peer.commit([{ patched: { catalog: { ...UNCHANGED, kinds, recipes } } }]);
  await click("Craft");
  await page.getByLabel("Craft Rope").hover();
  await page.getByText("Takes Twine ().").waitFor();
});

/** The page keeps up with what changes while the player is in the middle of something. */

import { builtInCatalog, type Catalog, designInfo } from "@driftmoor/client";
import { expect, test } from "vitest";
import { button } from "./browser";
import {
  actionsSoFar,
  BO,
  carry,
  click,
  outcome,
  page,
  peer,
  picture,
  playWithPuppet,
  reopen,
  settle,
} from "./scripted";

playWithPuppet();

const chat = () => page.getByLabel("Say something");

async function patch(changes: Partial<Catalog>): Promise<void> {
  const catalog = { kinds: [], recipes: [], designs: [], biomes: [], surfaces: [], ...changes };
  peer.commit([{ patched: { catalog } }, { said: { who: 0, text: "patched" } }]);
  await page.locator(".chat li", { hasText: "patched" }).waitFor();
}

/** Returns the action's id. */
async function say(text: string): Promise<number> {
  await chat().fill(text);
  await chat().press("Enter");
  await expect.poll(() => peer.actions.at(-1)?.action).toEqual({ say: { text } });
  return peer.actions.at(-1)!.id;
}

async function chooseChest() {
  settle("cairn");
  const chest = designInfo("chest");
  carry(...chest.cost.kinds, ...Array(chest.cost.any).fill("plank"), "amber");
  await click("Build", `Build ${chest.name}`);
  await button(page, "Cancel").waitFor();
  return chest;
}

test("nothing is built at a cost that was never shown", async () => {
  const chest = await chooseChest();
  await patch({ designs: [{ ...chest, cost: { kinds: ["amber"], any: 0 } }] });
  await page.keyboard.press("Enter");
  await picture("new-cost");
  expect(await actionsSoFar()).toEqual([]);
  await click(`Build ${chest.name}`);
  await button(page, "Cancel").waitFor();
  await page.keyboard.press("Enter");
  expect(await actionsSoFar()).toMatchObject([{ build: { design: "chest" } }]);
});

test("a patch that leaves the cost alone does not disturb the choice of a site", async () => {
  await patch({ designs: [{ ...(await chooseChest()), about: "It is new." }] });
  await page.keyboard.press("Enter");
  expect(await actionsSoFar()).toMatchObject([{ build: { design: "chest" } }]);
});

test("an item whose recipe is withdrawn is said to have no source", async () => {
  const recipe = (kind: string, kinds: string[]) => ({
    ...builtInCatalog.recipes.find(({ makes }) => makes === kind)!,
    cost: { kinds, any: 0 },
  });
  await patch({ recipes: [recipe("rope", []), recipe("plank", ["rope"])] });
  await click("Craft");
  await page.getByLabel("Craft Plank").hover();
  expect(await page.getByText("Takes Rope").textContent()).toBe("Takes Rope (not made or found any more).");
});

test("a line that waits for minutes is saved in the end, and is not given back too", async () => {
  await page.clock.install();
  await reopen();
  const id = await say("Anybody there?");
  peer.onRequest = ({ type }) => type === "act" && peer.say({ type: "outcome", id, outcome: "unknown" });
  await page.clock.fastForward("03:00");
  await outcome("unknown").waitFor();
  peer.save(id, { said: { who: 0, text: "Anybody there?" } });
  await page.locator(".chat li:not(.pending)", { hasText: "Anybody there?" }).waitFor();
  expect(await chat().inputValue()).toBe("");
});

test("a line that is under way when a ban is heard of stops waiting, and the reason is given", async () => {
  await say("Why so quiet?");
  peer.say({ type: "waiting", why: { not_admitted: { admission: { state: "banned", by: BO, until: null } } } });
  await outcome("unknown", "You are banned from this world").waitFor();
  await expect.poll(() => chat().inputValue()).toBe("Why so quiet?");
  await picture("banned");
  expect(await page.locator(".chat .pending").count()).toBe(0);
});

test("the keys walk again once an open stall is removed", async () => {
  settle("stall", [], { player: BO, name: "Bo" });
  await click("Open Market Stall");
  await page.getByText("It is closed.").waitFor();
  peer.scene.view.buildings = [];
  peer.show(peer.scene);
  await page.getByText("It is closed.").waitFor({ state: "detached" });
  const before = await actionsSoFar();
  await page.keyboard.press("ArrowLeft");
  expect((await actionsSoFar())[before.length]).toHaveProperty("walk");
});

test("a newcomer on probation is asked for a name only once that has ended", async () => {
  peer.bans.screening = "probation";
  peer.commit([{ renamed: { who: 0, name: "Drifter 1111" } }]);
  await reopen();
  await page.getByPlaceholder("On probation").waitFor();
  await picture("probation");
  const field = page.getByRole("textbox", { name: "Your name" });
  expect(await field.count()).toBe(0);
  peer.bans.screening = "none";
  await field.waitFor();
});

test("a moderator is shown what the old world had decided, and can renew all but another's takeover", async () => {
  const left = (kind: "ban" | "takeover", digit: string) => ({
    kind,
    key: digit.repeat(16),
    by: "9".repeat(64),
    until: null,
  });
  Object.assign(peer.bans, { may_ban: true, left_count: 2, left_behind: [left("takeover", "9"), left("ban", "a")] });
  await reopen();
  for (const name of ["Help & invite", "Moderate", "Staff"]) await page.getByRole("button", { name }).click();
  await page.getByText("aaaaaaaa was banned for good").waitFor();
  await page.setViewportSize({ width: 390, height: 780 });
  await picture("left-behind");
  expect(await page.getByRole("button", { name: "Renew" }).count()).toBe(1);
});

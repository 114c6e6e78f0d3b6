/** A market stall, for its buyer and for its seller. */

import { limits } from "@driftmoor/client";
import { expect, test } from "vitest";
import { button } from "./browser";
import { actionsSoFar, BO, carry, click, outcome, page, peer, picture, playWithPuppet, settle } from "./scripted";

playWithPuppet();

const price = (price: string | null) => ({ priced: { who: 0, stall: 1, price } });
const SALE = { bought: { who: 1, stall: 1, got: { id: "1.0", kind: "plank" }, gave: { id: "3.0", kind: "amber" } } };

test("buying is called so, and names its price before it spends", async () => {
  settle("stall", ["plank", "plank", "rope", "amber"], { player: BO, name: "Bo" });
  peer.commit([price("amber")]);
  carry("amber");
  await click("Open Market Stall");
  expect(await button(page, "Buy Plank").textContent()).toBe("Buy");
  await button(page, "Buy Plank").dblclick();
  await picture("buying");
  expect(await actionsSoFar()).toEqual([]);
  await click("Buy Plank", "Pay one Amber");
  expect(await actionsSoFar()).toEqual([{ buy: { stall: 1, item: "1.0", price: "amber" } }]);
});

test("stock of the price's own kind is for sale", async () => {
  settle("stall", ["amber"], { player: BO, name: "Bo" });
  peer.commit([price("amber")]);
  carry("amber");
  await click("Open Market Stall", "Buy Amber", "Pay one Amber");
  expect(await actionsSoFar()).toEqual([{ buy: { stall: 1, item: "1.0", price: "amber" } }]);
});

test("the seller is told of a sale, and of takings that wait when she comes back", async () => {
  settle("stall", ["plank"]);
  peer.arrive(BO, "Bo");
  peer.commit([price("amber"), SALE]);
  await outcome("news", "Bo bought Plank").waitFor();
  await picture("sold");
  await page.reload();
  await outcome("news", "Takings to collect: 1 Amber").waitFor();
});

test.each([18, 19])("under rules %i a new price puts no takings on sale, not even the latest", async (rules) => {
  peer.scene.view.rules = rules;
  peer.scene.view.takings = ["1.1"];
  settle("stall", ["plank", "amber"]);
  peer.arrive(BO, "Bo");
  peer.commit([price("amber")]);
  let goods: string[] | undefined;
  peer.onRequest = (request) => {
    if (request.type !== "act") return;
    const [{ id, action }, inside] = [request, peer.scene.view.buildings[0]!.items];
    if ("take" in action) peer.save(id, { took: { who: 0, chest: 1, item: { id: action.take.item, kind: "amber" } } });
    if (!("price" in action)) return;
    if (action.price.price) goods = inside.map(({ kind }) => kind);
    else peer.commit([SALE]);
    peer.save(id, price(action.price.price));
  };
  await click("Open Market Stall");
  await page.getByText("Takings: 1").waitFor();
  await picture("takings");
  await page.getByLabel("Price").selectOption("rope");
  await expect.poll(() => goods).toEqual([]);
  expect(peer.scene.satchel.items.map(({ kind }) => kind)).toEqual(["amber", "amber"]);
});

test.each([18, 19])("under rules %i the price stays while the satchel has no room for the takings", async (rules) => {
  peer.scene.view.rules = rules;
  peer.scene.view.takings = ["1.0"];
  settle("stall", ["amber"]);
  peer.commit([price("amber")]);
  carry(...Array(limits.MAX_CARRIED).fill("plank"));
  await click("Open Market Stall");
  await page.getByLabel("Price").selectOption("rope");
  await outcome("undone", "Make room in your satchel for 1 Amber").waitFor();
  expect(await actionsSoFar()).toEqual([]);
  await expect.poll(() => page.getByLabel("Price").inputValue()).toBe("amber");
});

test("a stall that was closed elsewhere still knows its takings, and a price collects them first", async () => {
  settle("stall", ["plank"]);
  peer.arrive(BO, "Bo");
  peer.commit([price("amber"), SALE, price(null)]);
  await click("Open Market Stall");
  await page.getByText("Takings: 1").waitFor();
  await picture("closed-with-takings");
  await page.getByLabel("Price").selectOption("rope");
  await expect.poll(() => peer.actions[0]?.action).toEqual({ take: { chest: 1, item: "3.0" } });
});

test("stock of the price's kind is no takings, and stays when the price changes", async () => {
  settle("stall", ["amber"]);
  peer.commit([price("amber")]);
  await page.reload();
  await button(page, "Open Market Stall").press("Enter");
  await page.getByLabel("Price").selectOption("rope");
  await expect.poll(() => peer.actions[0]?.action).toEqual({ price: { stall: 1, price: null } });
  expect(await page.getByText("Takings").count()).toBe(0);
});

test.each([
  [390, 664],
  [320, 568],
])("at %i by %i pixels, an offer can be made without scrolling", async (width, height) => {
  await page.setViewportSize({ width, height });
  peer.arrive(BO, "W".repeat(limits.MAX_NAME));
  await click("Trade", "Ask for Plank");
  await picture(`offer-${width}`);
  const isInSight = (it: HTMLElement) => {
    const { left, right, top, height } = it.getBoundingClientRect();
    return [left + 4, right - 4].every((x) => document.elementFromPoint(x, top + height / 2) === it);
  };
  expect(await button(page, "Make the offer").evaluate(isInSight)).toBe(true);
});

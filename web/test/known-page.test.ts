/** The known issues of the game's page. */

import { expect } from "vitest";
import { button } from "./browser";
import { knownIssue } from "./known";
import { BO, click, outcome, page, peer, playWithPuppet, reopen, settle } from "./scripted";

playWithPuppet();

const price = (price: string | null) => ({ priced: { who: 0, stall: 1, price } });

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

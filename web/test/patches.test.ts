/** A page that is open while its world is patched. */

import { builtInCatalog, kindInfo } from "@driftmoor/client";
import { test } from "vitest";
import { click, page, peer, picture, playWithPuppet, settle } from "./scripted";

playWithPuppet();

test("an open window shows a changed recipe and a new item", async () => {
  settle("cairn");
  await click("Craft");
  await page.getByText("Ready in 1.5 s").first().waitFor();
  const plank = builtInCatalog.recipes[0]!;
  const kinds = [{ ...kindInfo("plank"), id: "glider", name: "Glider", about: "New today." }];
  const recipes = [
    { ...plank, ticks: 16 },
    { ...plank, makes: "glider", ticks: 7 },
  ];
  peer.commit([{ patched: { catalog: { kinds, recipes, designs: [], biomes: [], surfaces: [] } } }]);
  await page.getByText("Ready in 1.6 s").waitFor();
  await page.getByLabel("Craft Glider").focus();
  await page.getByText("New today. Ready in 0.7 s").waitFor();
  await picture("patched");
});

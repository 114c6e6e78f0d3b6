/** The atlas of a local world. */

import { inFolder, isSaved } from "@driftmoor/client/node";
import { expect, onTestFinished, test } from "vitest";
import { button, launch, newPage } from "./browser";
import { twoFriends } from "./machine";
import { World } from "./world";

test("it calls a homestead by its title, and can still break the world after a restart", async () => {
  let world = await World.start(2);
  const [browser, faults, client] = [await launch(), [], inFolder(world.folder(0))];
  onTestFinished(async () => {
    client.close();
    await browser.close();
    await world.stop();
  });
  const page = await newPage(browser, faults);
  await page.goto(world.visit);
  await page.locator(".place").waitFor();
  await page.goto(new URL("/atlas", page.url()).href);
  const cell = (await client.until()).cell + 1;
  for (const action of [{ sail: { cell } }, { claim: { title: "Haven" } }])
    await expect.poll(async () => isSaved(await client.act(action))).toBe(true);
  await page.getByRole("heading", { name: `Haven cell ${cell}` }).waitFor();
  await page.getByRole("region", { name: "Everybody" }).getByText(`cell ${cell}`, { exact: true }).waitFor();

  world = await world.restart(() => button(page, "Heal").waitFor({ state: "detached" }));
  await button(page, "Heal").click();
  await expect.poll(() => world.survey?.news).toMatch(/^Restarted/);
  expect(faults).toEqual([]);
});

test("with no launcher to tell it, it shows who has died, and never calls all well beside a stopped cell", async () => {
  const [world, browser, faults] = [await World.start(5), await launch(), []];
  onTestFinished(async () => {
    world.signal([2, 3, 4], "SIGCONT");
    await browser.close();
    await world.stop();
  });
  const page = await newPage(browser, faults, { width: 1280, height: 1000 });
  await page.goto(world.page(0).replace("/#", "/atlas#"));
  const allIsWell = page.getByText("No cell is frozen");
  await expect.poll(() => page.locator(".ring :is(.good, .warn)").count()).toBe(5);
  await allIsWell.waitFor();
  await page.getByText(/counted [3-9] s ago/).waitFor();
  world.signal([2, 3, 4], "SIGSTOP");
  await page.getByText("no majority, with").first().waitFor();
  expect([await allIsWell.count(), await page.locator(".ring .bad").count()]).toEqual([0, 3]);
  await page.getByText("Frozen: cell").waitFor();
  if (process.env.SCREENS) await page.screenshot({ path: `${process.env.SCREENS}/atlas-frozen.png` });
  expect(faults).toEqual([]);
});

test("it draws a peer that died without a vote as dead, and counts no repair for it", async () => {
  const [ada, bo] = await twoFriends();
  const [{ page }, address] = [ada, await ada.post("worlds/1/play", null)];
  const figure = (name: string) => page.locator(".figures div", { hasText: name }).locator("dd").innerText();
  await page.goto(address.replace("/#", "/atlas#"));
  await page.locator(".ring g.calm").waitFor();
  bo.crashPeer();
  await expect.poll(() => figure("partners up")).toMatch(/^0\//);
  expect(await page.locator(".ring g.calm").count()).toBe(0);
  expect(await figure("under way")).toBe("0");
  await ada.screenshot("atlas-dead-learner");
});

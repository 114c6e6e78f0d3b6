import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { button, launch, newPage } from "./browser";
import { built } from "./repo";
import { World } from "./world";

test("a friend joins by an invite from the page, brings another, and both are expelled there", async () => {
  const [world, browser, faults, peers] = [await World.start(2), await launch(), [], [] as ChildProcess[]];
  onTestFinished(async () => {
    await browser.close();
    await Promise.all(peers.map((peer) => peer.kill() && once(peer, "exit")));
    await world.stop();
  });
  const open = async (peer: number) => {
    const page = await newPage(browser, faults);
    await page.goto(world.page(peer));
    return page;
  };
  const start = async (peer: number, name: string, invite: string) => {
    const options = ["--listen", "127.0.0.1:0", "--marks", world.marks, "--state", world.marks, "--name", name];
    peers.push(
      spawn(built("driftmoor"), ["join", invite, "--dir", world.folder(peer), ...options], { stdio: "ignore" }),
    );
    await expect.poll(() => existsSync(join(world.folder(peer), "api.url"))).toBe(true);
    return open(peer);
  };
  const invite = async (page: Awaited<ReturnType<typeof open>>, label: string) => {
    for (const step of ["Help & invite", "Invite a friend"]) await button(page, step).click();
    await page.getByLabel("For whom").fill(label);
    await button(page, "Make an invite").click();
    return (await page.getByLabel("Invite", { exact: true }).inputValue()).split(" ").at(-1)!;
  };

  const ada = await open(0);
  const forBo = await invite(ada, "Bo <b>");
  const bo = await start(90, "Bo", forBo);
  const cy = await start(91, "Cy", await invite(bo, "my cousin"));
  await bo.getByText("pastes this into “Join a world”").waitFor();
  await button(cy, "Help & invite").waitFor();
  await (await start(92, "Di", forBo)).getByText("Your invite is used up").waitFor();

  await ada.getByText("Invite for Bo <b> used up").waitFor();
  const row = ada.getByRole("listitem", { name: /^Bo \([0-9a-f]{8}\)$/ });
  await row.getByRole("button", { expanded: false }).click();
  await row.getByRole("listitem", { name: "Cy" }).waitFor();
  if (process.env.SCREENSHOTS) await ada.screenshot({ path: join(process.env.SCREENSHOTS, "invitations.png") });

  for (const step of ["Expel", "With all whom they invited?"])
    await row.getByRole("button", { name: step }).first().click();
  await row.getByRole("listitem", { name: "Cy" }).getByText("expelled").waitFor();
  for (const page of [bo, cy]) await page.getByText("You have been expelled").waitFor();
  if (process.env.SCREENSHOTS) await cy.screenshot({ path: join(process.env.SCREENSHOTS, "expelled.png") });
  expect(faults).toEqual([]);
});

test("the page says that a key plays on, though its peer has met it only before it moved", async () => {
  const [world, browser, faults, peers] = [await World.start(4), await launch(), [], [] as ChildProcess[]];
  onTestFinished(async () => {
    await browser.close();
    await Promise.all(peers.map((peer) => peer.kill("SIGKILL") && once(peer, "exit")));
    await world.stop();
  });
  const cli = (peer: number, words: string[], input?: string) =>
    execFileSync(built("driftmoor"), [...words, "--dir", world.folder(peer)], { input, stdio: "pipe" })
      .toString()
      .trim();
  const start = async (peer: number, name: string, invite: string) => {
    const options = ["--listen", "127.0.0.1:0", "--marks", world.marks, "--state", world.marks, "--name", name];
    const words = ["join", invite, "--dir", world.folder(peer), ...options];
    const process = spawn(built("driftmoor"), words, { stdio: "ignore" });
    peers.push(process);
    await expect.poll(() => cli(peer, ["act", "say", "hello"])).toBeDefined();
    return process;
  };
  const stop = (peer: ChildProcess) => peer.kill() && once(peer, "exit");

  const bo = await start(90, "Bo", cli(0, ["invite"]));
  const [cy, founders] = [await start(91, "Cy", cli(90, ["invite"])), cli(0, ["invite"])];
  bo.kill("SIGSTOP");
  await stop(cy);
  cli(92, ["key", "import"], cli(91, ["key", "export"]));
  await stop(await start(92, "Cy", founders));
  bo.kill("SIGCONT");
  await expect.poll(() => cli(90, ["act", "say", "back"])).toBeDefined();

  const page = await newPage(browser, faults);
  await page.goto(world.page(90));
  for (const step of ["Help & invite", "Invite a friend", "Expel", "With all whom they invited?"])
    await button(page, step).click();
  await page.getByRole("alert").getByText("plays on by").waitFor();
  expect(faults).toEqual([]);
});

test("the founder bans a player on the page, and lifts the ban there", async () => {
  const [world, browser, faults] = [await World.start(3), await launch(), []];
  onTestFinished(async () => {
    await browser.close();
    await world.stop();
  });
  const [ada, bo] = [await newPage(browser, faults), await newPage(browser, faults)];
  await Promise.all([ada.goto(world.page(0)), bo.goto(world.page(2))]);
  await button(bo, "Help & invite").waitFor();
  for (const step of ["Help & invite", "Moderate"]) await button(ada, step).click();
  const status = execFileSync(built("driftmoor"), ["status", "--json", "--dir", world.folder(2)]).toString();
  const key = (JSON.parse(status) as { peer: string }).peer.slice(0, 6);
  await ada.getByRole("button", { name: new RegExp(`${key}.* for a day`) }).click();
  await button(ada, "Until tomorrow?").click();
  await bo.getByText("You are banned from this world until").waitFor();
  for (const [name, page] of Object.entries({ moderation: ada, banned: bo }))
    if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });

  for (const step of ["Bans", "Lift the ban"]) await button(ada, step).click();
  await bo.getByText("You are banned").waitFor({ state: "hidden" });
  expect(faults).toEqual([]);
});

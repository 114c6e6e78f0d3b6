import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { launch, newPage } from "./browser";
import { built } from "./repo";
import { World } from "./world";

type Page = Awaited<ReturnType<typeof newPage>>;

async function press(within: Pick<Page, "getByRole">, ...names: (string | RegExp)[]) {
  for (const name of names) await within.getByRole("button", { name, exact: true }).click();
}

async function shoot(page: Page, name: string) {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: join(process.env.SCREENSHOTS, `${name}.png`) });
}

test("a newcomer is approved, muted, reported and cleaned up after, and the founder is replaced", async () => {
  const [world, browser, faults, peers] = [await World.start(3), await launch(), [], [] as ChildProcess[]];
  onTestFinished(async () => {
    await browser.close();
    await Promise.all(peers.map((peer) => (peer.kill(), once(peer, "exit"))));
    await world.stop();
  });
  const open = async (peer: number) => {
    const page = await newPage(browser, faults);
    await page.goto(world.page(peer));
    return page;
  };
  const act = (...words: string[]) => execFileSync(built("driftmoor"), ["--dir", world.folder(90), "act", ...words]);
  const rowOn = (page: Page) => page.getByRole("listitem", { name: /^Rude/ });

  const ada = await open(0);
  await press(ada, "Help & invite", "Invite a friend");
  await ada.getByLabel("How its guests begin").selectOption("By approval");
  await press(ada, "Make an invite");
  const link = (await ada.getByLabel("Invite", { exact: true }).inputValue()).split(" ").at(-1)!;
  await shoot(ada, "link");
  const options = ["--listen", "127.0.0.1:0", "--dht", "off", "--lan", "off", "--map-port", "never", "--name", "Rude"];
  const folders = ["--dir", world.folder(90), "--marks", world.marks, "--state", world.marks];
  peers.push(spawn(built("driftmoor"), ["join", link, ...options, ...folders], { stdio: "ignore" }));
  await expect.poll(() => existsSync(join(world.folder(90), "api.url"))).toBe(true);
  const rogue = await open(90);
  await rogue.getByText("once a moderator has approved").waitFor();
  await shoot(rogue, "unapproved");
  const inbox = () => String(execFileSync(built("driftmoor"), ["--dir", world.folder(0), "inbox"]));
  await expect.poll(inbox).toContain("Rude");
  await press(ada, "Help & invite", "Moderate", "Inbox");
  await press(rowOn(ada), "Approve");
  await press(rogue, "Help & invite");
  await rogue.close();
  for (const words of [
    ["say", "buy gold <b>"],
    ["write", "cheap gold here"],
    ["paint", import.meta.filename],
  ])
    act(...words);

  const bo = await open(1);
  await bo.getByText("buy gold <b>").waitFor();
  await press(bo, "Help & invite", "Mute or report");
  await press(rowOn(bo), "Mute", "Report");
  await bo.getByText("buy gold <b>").waitFor({ state: "hidden" });
  await bo.getByLabel("What happened").fill("He sells <i>things</i> all day");
  await shoot(bo, "report");
  await press(bo, "Send");
  await bo.getByText("in the moderators' inbox").waitFor();

  await press(ada, "People");
  await shoot(ada, "people");
  await press(ada, "Inbox");
  await ada.getByText("He sells <i>things</i>").waitFor();
  await shoot(ada, "inbox");
  await press(ada, /^See cell/);
  await rowOn(ada).waitFor();
  await shoot(ada, "island");
  for (const name of ["Erase chat", "Erase mural", "Erase entry"]) {
    await press(ada, name, "Erase it?");
    await ada.getByText("Erased.").waitFor();
    await ada.getByRole("button", { name }).waitFor({ state: "hidden" });
  }
  await press(rowOn(ada), "Erase name", "Erase it?");
  await expect.poll(() => ada.getByText(/Rude|gold/).count()).toBe(0);
  await press(ada, "Inbox");
  await ada.getByText("Erased.").waitFor({ state: "hidden" });
  await press(ada, "Erase name", "Erase it?");
  await ada.getByText("Erased.").waitFor();
  await shoot(ada, "erased");

  await press(ada, "Staff", "Make a recovery key");
  const key = await ada.getByLabel("New recovery key").inputValue();
  await ada.getByLabel("Paste the recovery key").fill(key.slice(0, -3));
  await press(ada, "Name it", "For good?");
  await ada.getByRole("alert").getByText("cut short").waitFor();
  await shoot(ada, "recovery");
  await ada.getByLabel("Paste the recovery key").fill(` "${key.toLowerCase()}" `);
  await press(ada, "Name it", "For good?");
  await ada.getByText("That is the recovery key").waitFor();
  await press(bo, "Staff");
  await bo.getByLabel("Paste the recovery key").fill(key);
  await shoot(bo, "takeover");
  await press(bo, "Take over", "As the founder?", "Inbox", "Resolve");
  await bo.getByText("Reports: 0").waitFor();
  expect(faults).toEqual([]);
});

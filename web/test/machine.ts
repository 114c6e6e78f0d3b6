/** Players' machines for tests of the launcher. Importing this gives each test of a file fresh ones. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect } from "vitest";
import { inFolder, isSaved } from "@driftmoor/client/node";
import { button, launch, newPage } from "./browser";
import { built } from "./repo";

export let browser: Browser;
let root: string;
export const faults: string[] = [];
const programs: ChildProcess[] = [];

beforeAll(async () => void (browser = await launch()));
afterAll(() => browser.close());
beforeEach(() => void (root = mkdtempSync(join(tmpdir(), "driftmoor-"))));
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  const ending = programs.splice(0).filter((program) => program.kill());
  await Promise.all(ending.map((program) => once(program, "exit")));
  rmSync(root, { recursive: true });
  expect(faults.splice(0)).toEqual([]);
});

/** A player's machine: a home directory, a loopback address, and a "browser" that notes what it is asked to open. */
export class Machine {
  readonly home: string;
  program!: ChildProcess;
  page!: Page;

  constructor(
    private readonly number: number,
    private readonly port = 0,
  ) {
    this.home = join(root, `machine-${number}`);
    mkdirSync(this.home);
    writeFileSync(join(this.home, "browser"), `#!/bin/sh\necho "$1" > ~/opening && mv ~/opening ~/opened`, {
      mode: 0o700,
    });
  }

  /** Returns the process, and the address that it opened. */
  async doubleClick(): Promise<[ChildProcess, string]> {
    const opened = join(this.home, "opened");
    rmSync(opened, { force: true });
    const env = {
      PATH: process.env.PATH,
      HOME: this.home,
      BROWSER: join(this.home, "browser"),
      DRIFTMOOR_MARKS: join(this.home, "marks"),
      DRIFTMOOR_LISTEN: `127.0.${this.number}.1:${this.port}`,
    };
    const program = spawn(built("driftmoor"), { env, stdio: ["ignore", "ignore", "inherit"] });
    programs.push(program);
    await expect.poll(() => existsSync(opened)).toBe(true);
    return [program, readFileSync(opened, "utf8").trim()];
  }

  async start(): Promise<this> {
    const [program, address] = await this.doubleClick();
    [this.program, this.page] = [program, await newPage(browser, faults, { width: 1280, height: 720 })];
    await this.page.goto(address);
    await button(this.page, "Quit").waitFor();
    return this;
  }

  crashPeer(): void {
    process.kill(parseInt(execFileSync("pgrep", ["-oP", `${this.program.pid}`], { encoding: "utf8" })), "SIGKILL");
  }

  folder(suffix = ""): string {
    return join(this.home, `.local/share/driftmoor${suffix}`);
  }

  card(title: string) {
    return this.page.getByRole("listitem", { name: title, exact: true });
  }

  press(title: string, name: string) {
    return this.card(title).getByRole("button", { name, exact: true }).click();
  }

  async fill(way: string, fields: Record<string, string>): Promise<void> {
    await this.page.getByRole("button", { name: way }).first().click();
    for (const [label, value] of Object.entries(fields)) await this.page.getByLabel(label).last().fill(value);
  }

  async submit(): Promise<void> {
    await this.page.locator("dialog form .primary").click();
    await this.page.locator("dialog").waitFor({ state: "detached" });
  }

  async found(title: string): Promise<this> {
    await this.fill("Found a world", { "Your name": "Ada", "World's title": title });
    await this.submit();
    await this.card(title).getByText("alone").waitFor();
    return this;
  }

  async invite(title: string): Promise<string> {
    await this.press(title, "Invite");
    const invite = await this.page.getByRole("textbox", { name: "Invite" }).inputValue();
    await this.screenshot("invite");
    await button(this.page, "Close").click();
    return invite;
  }

  /** Opens the game from the launcher, and waits until it shows these players. */
  async play(title: string, names: string[]): Promise<void> {
    const [game] = await Promise.all([this.page.waitForEvent("popup"), this.press(title, "Play")]);
    for (const name of names) await game.locator(".tag", { hasText: name }).waitFor({ state: "attached" });
    await game.close();
  }

  /** Saves a line of chat, and returns who said it and all that has been said. */
  async say(text: string, suffix = "") {
    const client = inFolder(this.folder(suffix));
    await expect.poll(async () => isSaved(await client.act({ say: { text } }))).toBe(true);
    const { view } = await client.look();
    client.close();
    return { player: client.hello?.player, chat: view.chat.map((line) => line.text) };
  }

  /** Files a card to that player in this one's mailbox, so that they are listed as a friend. */
  async befriend(friend: string, name: string): Promise<void> {
    const [client, letter] = [inFolder(this.folder()), { sent: 1, text: "", home: null, festival: null }];
    await client.until();
    await client.post(client.hello!.player, { keep_copy: { friend, name, letter } });
    client.close();
  }

  /** Asks what the page would. */
  async post(path: string, body: unknown) {
    const token = await this.page.evaluate(() => localStorage.getItem("launcher token"));
    const headers = { authorization: `Bearer ${token}`, "content-type": "application/json" };
    const url = `http://127.0.0.1:${new URL(this.page.url()).port}/api/${path}`;
    const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(await response.text());
    return JSON.parse(await response.text());
  }

  async screenshot(name: string): Promise<void> {
    if (process.env.SCREENS) await this.page.screenshot({ path: join(process.env.SCREENS, `launcher-${name}.png`) });
  }
}

/** Ada's machine is always on, so it has the only vote: without its goodbye, Bo could save nothing. */
export async function twoFriends(): Promise<[Machine, Machine]> {
  const [ada, bo] = [await new Machine(1).start(), await new Machine(2).start()];
  await ada.screenshot("welcome");
  await ada.fill("Found a world", { "Your name": "Ada", "World's title": "Skyhaven" });
  await ada.page.getByLabel("Upload at most").selectOption("2 Mbit/s");
  await ada.page.getByText("More", { exact: true }).click();
  await ada.page.getByLabel("This machine stays on").check();
  await ada.screenshot("found");
  await ada.submit();
  await ada.card("Skyhaven").getByText("Only this machine can reach you").waitFor();
  const invite = ` driftmoor join ${await ada.invite("Skyhaven")} `;
  await bo.fill("Join a world", { Invite: invite, "Your name": "--Bo", "World's title": "Ada's" });
  await bo.screenshot("join");
  await bo.submit();
  await bo.play("Ada's", ["--Bo"]);
  await bo.card("Ada's").getByText("with 1 other").waitFor();
  const client = inFolder(bo.folder());
  await expect
    .poll(async () => (await client.look()).voters)
    .toSatisfy((v: string[]) => v.length === 1 && v[0] !== client.hello?.player);
  await expect.poll(async () => (await client.status()).copying).toEqual([]);
  client.close();
  return [ada, bo];
}

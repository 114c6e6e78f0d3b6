/** A phone with nothing but a link, and real doors. The world is a guarded one, so the page's key must cost work. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { inFolder } from "@driftmoor/client/node";
import { type Browser, chromium, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { Key } from "../src/visit/key";
import { answer } from "../src/visit/lender";
import { button } from "./browser";
import { knownIssue } from "./known";
import { built } from "./repo";

const root = mkdtempSync(join(tmpdir(), "driftmoor-"));
const peers = new Map<string, ChildProcess>();
const faults: string[] = [];
let browser: Browser;

const PATIENCE = { timeout: 90_000, interval: 200 };
/** Below the ports that peers and the system pick, since other tests listen on 127.0.0.1 too. Browsers refuse 10080. */
const PORT = 11_000 + (process.pid % 3_000);
/** Browsers count a name under `.localhost` as secure, as they do HTTPS. The other is as plain as a home's address. */
const DOORS = { Secure: `http://door.localhost:${PORT}`, Plain: `http://home.test:${PORT + 1}` };

const run = (peer: string, ...words: string[]) =>
  execFileSync(built("driftmoor"), [...words, "--dir", join(root, peer)], { encoding: "utf8", stdio: "pipe" }).trim();

async function start(name: string, ...words: string[]): Promise<void> {
  const quiet = "--listen 127.0.0.1:0 --dht off --lan off --map-port never".split(" ");
  const places = ["--dir", join(root, name), "--marks", join(root, "marks"), "--state", join(root, "marks")];
  const again = words[0] === "run" ? quiet.slice(2) : [...quiet, "--name", name];
  peers.set(name, spawn(built("driftmoor"), [...words, ...again, ...places], { stdio: "ignore" }));
  await vi.waitFor(() => run(name, "look"), PATIENCE);
}

function doorOptions(name: keyof typeof DOORS): string[] {
  return ["--door", DOORS[name], "--door-listen", `127.0.0.1:${new URL(DOORS[name]).port}`];
}

async function phone(): Promise<Page> {
  const context = await browser.newContext({
    viewport: { width: 390, height: 780 },
    hasTouch: true,
    isMobile: true,
    reducedMotion: "reduce",
  });
  context.setDefaultTimeout(120_000);
  context.on("weberror", (error) => faults.push(error.error().stack ?? error.error().message));
  context.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  return context.newPage();
}

function linkTo(door: keyof typeof DOORS): string {
  return `${DOORS[door]}/${new URL(run("Ada", "invite", "--link")).hash}`;
}

const chat = (): string[] =>
  JSON.parse(run("Ada", "look", "--json")).view.chat.map(
    (it: { name: string; text: string }) => `${it.name}: ${it.text}`,
  );

async function say(page: Page, text: string): Promise<void> {
  await page.getByLabel("Say something").fill(text);
  await page.getByLabel("Say something").press("Enter");
}

async function screenshot(page: Page, name: string): Promise<void> {
  if (process.env.SCREENS) await page.screenshot({ path: join(process.env.SCREENS, `${name}.png`) });
}

/** A peer that is silent for long loses its votes, and the two who are left both count until it has them back. */
async function untilAnyOneCanBeSpared(): Promise<void> {
  const hosted = (peer: string): { voters: unknown[]; voters_down: unknown[] }[] =>
    JSON.parse(run(peer, "status", "--json")).hosted;
  const hasThree = (cells: ReturnType<typeof hosted>) =>
    cells.length > 0 && cells.every((it) => it.voters.length === 3 && it.voters_down.length === 0);
  await vi.waitUntil(() => ["Ada", "Secure", "Plain"].map(hosted).every(hasThree), PATIENCE);
}

beforeAll(async () => {
  const args = ["--disable-3d-apis", "--host-resolver-rules=MAP home.test 127.0.0.1"];
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", args });
  await start("Ada", "new");
  for (const name of ["Secure", "Plain"] as const)
    await start(name, "join", run("Ada", "invite"), ...doorOptions(name));
  await untilAnyOneCanBeSpared();
});

afterAll(async () => {
  await browser.close();
  peers.forEach((peer) => peer.kill("SIGKILL"));
  rmSync(root, { recursive: true, maxRetries: 5 });
  expect(faults).toEqual([]);
});

test("a phone types a name and plays, goes on when its door is paused, and loads the page without it", async () => {
  onTestFinished(() => peers.forEach((peer) => peer.kill("SIGCONT")));
  const page = await phone();
  await page.goto(linkTo("Secure"));
  await page.getByLabel("Your name").fill("Cy");
  await expect.poll(() => page.locator(".splash").innerText()).toContain("Secure’s door");
  await screenshot(page, "visit-entrance");
  await button(page, "Play").tap();
  await say(page, "hello");
  await expect.poll(chat).toContain("Cy: hello");
  await screenshot(page, "visit-play");
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));

  const doorInUse = () => page.evaluate(() => JSON.parse(localStorage.getItem("visit ticket")!).doors[0]);
  const first = peers.get((await doorInUse()) === DOORS.Secure ? "Secure" : "Plain")!;
  first.kill("SIGSTOP");
  await say(page, "anybody there?");
  await expect.poll(chat).toContain("Cy: anybody there?");
  first.kill("SIGCONT");
  await untilAnyOneCanBeSpared();

  peers.get("Secure")!.kill("SIGSTOP");
  await page.reload();
  await say(page, "still me");
  await expect.poll(chat).toContain("Cy: still me");
  peers.get("Secure")!.kill("SIGCONT");
  expect(chat().filter((line) => line.startsWith("Cy"))).toEqual(["Cy: hello", "Cy: anybody there?", "Cy: still me"]);
  await page.context().close();
});

test("a phone that was locked until its door gave it up comes back by the same door", async () => {
  const page = await phone();
  await page.goto(linkTo("Secure"));
  await page.getByLabel("Your name").fill("Flo");
  await button(page, "Play").tap();
  await say(page, "good night");
  await expect.poll(chat).toContain("Flo: good night");
  const doorInUse = () => page.evaluate(() => JSON.parse(localStorage.getItem("visit ticket")!).doors[0]);
  const [door, tab] = [await doorInUse(), await page.context().newCDPSession(page)];

  await tab.send("Debugger.enable");
  await tab.send("Debugger.pause");
  await new Promise((resolve) => setTimeout(resolve, 33_000));
  const unlocked = Date.now();
  await tab.send("Debugger.disable");
  await say(page, "good morning");
  await expect.poll(chat, { interval: 20 }).toContain("Flo: good morning");
  console.log(`saved ${Date.now() - unlocked} ms after the phone was unlocked`);
  expect(await doorInUse()).toBe(door);
  await page.context().close();
});

test("an invite that is made in the game has a link and its QR code", async () => {
  const page = await phone();
  await page.goto(run("Ada", "page"));
  await page.getByRole("button", { name: /^Help/ }).tap();
  for (const step of ["Invite a friend", "Make an invite"]) await button(page, step).tap();
  expect(await page.getByRole("textbox", { name: "Link" }).inputValue()).toMatch(/^http:\/\/(door|home)\..*\/#./);
  await page.getByAltText("The link as a QR code").evaluate((image: HTMLImageElement) => image.decode());
  await screenshot(page, "visit-invite");
  await page.context().close();
});

test("without WebCrypto a phone plays and reads a sealed letter, and its key moves to another phone and to a peer", async () => {
  const [page, link] = [await phone(), linkTo("Plain")];
  await page.goto(link);
  expect(await page.evaluate(() => crypto.subtle)).toBeUndefined();
  await page.getByLabel("Your name").fill("Di");
  await button(page, "Play").tap();
  await say(page, "from the sofa");
  await expect.poll(chat).toContain("Di: from the sofa");

  await button(page, "Save your key").tap();
  await screenshot(page, "visit-key");
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Download it").tap()]);
  await download.saveAs(join(root, "di.txt"));
  await button(page, "Close").tap();
  await button(page, "Your key").waitFor();
  const saved = readFileSync(join(root, "di.txt"), "utf8");

  const ada = inFolder(join(root, "Ada"));
  const letter = { sent: 1, text: "sealed words", home: null, festival: null };
  expect(await ada.post(Key.read(saved).player, { letter: { name: "Ada", letter, nonce: 1 } })).toBe("posted");
  await button(page, "Friends").tap();
  await page.getByRole("button", { name: /Ada/ }).first().tap();
  await page.getByText("sealed words").first().waitFor();
  await page.locator(".window").getByRole("textbox").last().fill("sealed answer");
  await page.locator(".window").getByRole("textbox").last().press("Enter");
  await expect.poll(async () => JSON.stringify(await ada.mailbox())).toContain("sealed answer");
  ada.close();

  const other = await phone();
  await other.goto(linkTo("Secure"));
  await button(other, "I already have a key").tap();
  await other.getByLabel("Your key").fill(saved.toLowerCase());
  await button(other, "Use this key").tap();
  await say(other, "from the bus");
  await expect.poll(chat).toContain("Di: from the bus");
  await page.getByText("another tab or on another device").waitFor();

  run("Di", "key", "import", join(root, "di.txt"));
  await start("Di", "join", link);
  await expect.poll(() => run("Di", "act", "say", "installed")).toBeTruthy();
  expect(chat()).toContain("Di: installed");
  await other.getByText("another tab or on another device").waitFor();
});

test("neither a second tab nor a link that is cut short loses what a phone has kept", async () => {
  const [page, link] = [await phone(), linkTo("Plain")];
  const other = await page.context().newPage();
  for (const tab of [other, page]) await tab.goto(link);
  await page.getByLabel("Your name").fill("Hal");
  await button(page, "Play").tap();
  await say(page, "first");
  await expect.poll(chat).toContain("Hal: first");
  const kept = () => page.evaluate(() => [localStorage["visit key"], JSON.parse(localStorage["visit ticket"]).invite]);
  const before = await kept();

  const elsewhere = await phone();
  await elsewhere.goto(link);
  await elsewhere.getByLabel("Your name").fill("Jo");
  await button(elsewhere, "Play").tap();
  await button(elsewhere, "Save your key").tap();
  await button(other, "I already have a key").tap();
  await other.getByLabel("Your key").fill(await elsewhere.getByLabel("Your key and link").inputValue());
  await elsewhere.context().close();
  await button(other, "Use this key").tap();
  await other.getByText("would replace the only copy").waitFor();
  await screenshot(other, "visit-second-tab");
  await other.close();

  await page.goto("about:blank");
  await page.goto(link.slice(0, -20));
  await say(page, "second");
  await expect.poll(chat).toContain("Hal: second");
  expect(await kept()).toEqual(before);
  await button(page, "Save your key").tap();
  await page.getByText("does not work").waitFor();
  expect(await page.getByLabel("Your key and link").inputValue()).toContain(link);
  await screenshot(page, "visit-short-link");
  await page.context().close();
});

knownIssue("a phone is told whom a frozen island waits for by key and not by name", async () => {
  const page = await phone();
  await page.goto(linkTo("Plain"));
  await page.getByLabel("Your name").fill("Ivy");
  await button(page, "Play").tap();
  await say(page, "all here");
  await expect.poll(chat).toContain("Ivy: all here");
  const door = await page.evaluate(() => JSON.parse(localStorage.getItem("visit ticket")!).doors[0]);
  const away = [...peers].filter(([name]) => DOORS[name as keyof typeof DOORS] !== door);
  for (const [, peer] of away) peer.kill("SIGSTOP");
  onTestFinished(() => away.forEach(([, peer]) => peer.kill("SIGCONT")));
  await page.getByText(/Play starts by itself when.*peer [0-9a-f]{8}/).waitFor();
  await screenshot(page, "visit-frozen");
  await page.context().close();
});

test("a phone whose door closes in the middle of play goes on at another", async () => {
  const page = await phone();
  await page.goto(linkTo("Secure"));
  await page.getByLabel("Your name").fill("Gus");
  await button(page, "Play").tap();
  await say(page, "before");
  await expect.poll(chat).toContain("Gus: before");
  const doorInUse = () => page.evaluate(() => JSON.parse(localStorage.getItem("visit ticket")!).doors[0]);
  const door = await doorInUse();

  run("Ada", "ban", JSON.parse(run(door === DOORS.Secure ? "Secure" : "Plain", "status", "--json")).peer);
  await expect.poll(doorInUse).not.toBe(door);
  await say(page, "after");
  await expect.poll(chat).toContain("Gus: after");
  await page.context().close();
});

test("a page signs no invite, order, action or loan for its door, and no login that it has not allowed", () => {
  const key = new Key(new Uint8Array(32).fill(1));
  const signs = (purpose: string, allows = true) =>
    answer(key, { sign: { purpose, message: "AQAAAA==" } }, () => allows) !== null;
  expect(
    ["invite", "permit", "order", "consent", "loan", "handshake"].filter((it) => signs(`driftmoor ${it}`)),
  ).toEqual([]);
  expect([signs("driftmoor mail"), signs("driftmoor lent login"), signs("driftmoor lent login", false)]).toEqual([
    true,
    true,
    false,
  ]);
});

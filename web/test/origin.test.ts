/** Each run of a peer has its own origin and token: what that keeps from another user, and what the player keeps. */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { inFolder } from "@driftmoor/client/node";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import WebSocket from "ws";
import { button, launch, LOCALHOST, newPage, staleMark } from "./browser";
import { LonePeer } from "./lone-peer";

let browser: Browser;
beforeAll(async () => void (browser = await launch()));
afterAll(() => browser.close());

const FALSE_PAGE = `<script>navigator.serviceWorker.register("/worker.js")</script>`;
const FALSE_WORKER = `onfetch = (event) => event.respondWith(new Response("a false page"))`;

/** Another user, on the port of a peer that has stopped. Gives the function by which they leave. */
async function squat(address: string, ip = "127.0.0.1"): Promise<() => Promise<unknown>> {
  const server = createServer(({ url }, response) => {
    const [type, body] = url === "/worker.js" ? ["text/javascript", FALSE_WORKER] : ["text/html", FALSE_PAGE];
    response.setHeader("content-type", type).end(body);
  });
  await once(server.listen(Number(new URL(address).port), ip), "listening");
  return () => (server.close().closeAllConnections(), once(server, "close"));
}

async function play(page: Page, address: string): Promise<void> {
  await page.goto(address);
  await page.locator(".tag.mine").waitFor({ state: "attached" });
}

function opens(url: string): Promise<boolean> {
  const socket = new WebSocket(url);
  return once(socket, "message").then(
    () => (socket.close(), true),
    () => false,
  );
}

test("a page from whoever holds the port finds nothing that opens the next run, nor does its service worker", async () => {
  const [peer, page] = [new LonePeer(), await newPage(browser, [])];
  const first = await peer.start();
  await play(page, first);
  const opensAny = async (token: string) => {
    const paths = ["api", "api/tab", "api/run", "api/run/tab"];
    const urls = paths.map((path) => `ws://127.0.0.1:${new URL(first).port}/${path}?token=${token}`);
    return (await Promise.all(urls.map(opens))).includes(true);
  };
  const token = first.split("#token=")[1]!;
  expect(await opensAny(token)).toBe(true);

  await peer.stop();
  const leave = await squat(first);
  await page.reload();
  await page.evaluate(() => navigator.serviceWorker.ready);
  const loot = await page.evaluate(() => JSON.stringify([localStorage, sessionStorage, document.cookie, window.name]));
  await leave();
  const second = await peer.start();
  expect(loot).toContain(token);
  expect(loot).not.toContain(readFileSync(join(peer.folder, "api.url"), "utf8").trim().split("=")[1]);
  expect(await opensAny(token)).toBe(false);

  await page.reload();
  await page.getByText("a false page").waitFor();
  await play(page, second);
  expect(peer.ask("page")).toBe(second);
});

test.for(LOCALHOST)("a peer does not start while another program would get its browser's calls at %s", async (ip) => {
  const peer = new LonePeer();
  const address = await peer.start();
  await peer.stop();
  const leave = await squat(address, ip);
  await expect(peer.start()).rejects.toThrow("in use by another program");
  await leave();
});

test("an open tab outlives a restart, fetches no code meanwhile, and leads to the next run with its choices", async () => {
  const [peer, faults, lateScripts] = [new LonePeer(), [] as string[], [] as string[]];
  const page = await newPage(browser, faults);
  // A worker cannot reach the memory of its tab.
  const isCode = (url: string) => url.endsWith(".js") && !url.includes(".worker-");
  page.once("domcontentloaded", () =>
    page.on("request", (request) => isCode(request.url()) && lateScripts.push(request.url())),
  );
  const first = await peer.start();
  await play(page, first);
  await peer.stop();
  await staleMark(page).waitFor();
  const sound = (page: Page, pressed: boolean) => page.getByRole("button", { name: "Sound", pressed });
  await sound(page, true).click();
  await peer.start();
  await staleMark(page).waitFor({ state: "detached" });
  await expect.poll(() => readFileSync(join(peer.folder, "preferences.json"), "utf8")).toContain("off");

  await peer.stop();
  const { origin } = new URL(await peer.start());
  const [atlas] = await Promise.all([page.waitForEvent("popup"), page.locator(`nav a[href^="${origin}"]`).click()]);
  expect(await atlas.evaluate(() => [window.opener, window.name])).toEqual([null, ""]);
  await atlas.getByRole("link", { name: "Play" }).click();
  await sound(atlas, false).waitFor();
  expect([faults, lateScripts]).toEqual([[], []]);

  await page.reload();
  await page.getByText("Each start has a new address").waitFor();
});

test("a tab that stays open across `refound` says that its peer has gone on, and what became of its letter", async () => {
  const [peer, faults] = [new LonePeer(), [] as string[]];
  const [page, address] = [await newPage(browser, faults), await peer.start()];
  const client = inFolder(peer.folder);
  await client.until();
  const letter = { sent: 1, text: "", home: null, festival: null };
  await client.post(client.hello!.player, { keep_copy: { friend: "ab".repeat(32), name: "Bo", letter } });
  client.close();
  await play(page, address);
  await button(page, "Friends").click();
  await page.getByLabel("Your letter").fill("Hello");
  const oldUrl = readFileSync(join(peer.folder, "api.url"), "utf8").trim();

  peer.ask("refound");
  await page.getByText("Your peer has gone on to a successor world").waitFor();
  await button(page, "Send").click();
  await page.locator(".paper li", { hasText: /Hello.*Send it again in the successor/ }).waitFor();
  expect([await opens(oldUrl), faults]).toEqual([false, []]);
});
